// Package reference computes the totals that an export of generated series must have.
//
// It is the check on everything else, so it shares with the cluster only the
// definition of the series, synthetic.Fleet. It knows nothing of shards, keys,
// chunks or streams: it tests every series against the selectors, proves the
// order by comparing labels, and computes the checksum from its specification.
//
//	want, err := reference.Totals(ctx, synthetic, []string{`{plan="p07"}`}, start, end)
package reference

import (
	"context"
	"fmt"
	"runtime"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/synthetic"
)

// partsPerCore evens out the work when the matches are bunched together.
const partsPerCore = 64

// Totals returns the counts and the checksum of the series that any of the
// selectors picks, from start to end in milliseconds, both inclusive.
func Totals(ctx context.Context, cfg topology.Synthetic, selectors []string, start, end int64) (series.Totals, error) {
	return CopyTotals(ctx, cfg, Copy{}, selectors, start, end)
}

// A Copy says how the series that were written to a cluster differ from the generated ones.
// The zero Copy is the original.
type Copy struct {
	// Source is their value for the label "source".
	Source string
	// Lifetime, if set, gives the times outside of which a series has no samples, both inclusive.
	Lifetime func(number int64) (start, end int64)
}

// CopyTotals is Totals for a copy of the series.
func CopyTotals(
	ctx context.Context, cfg topology.Synthetic, of Copy, selectors []string, start, end int64,
) (series.Totals, error) {
	q := query{
		Copy: of, fleet: synthetic.NewFleet(cfg), start: max(start, series.MinTime), end: min(end, series.MaxTime),
	}
	for _, text := range selectors {
		if text == "*" { // every series
			q.selectors = append(q.selectors, nil)
			continue
		}
		matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelector(text)
		if err != nil {
			return series.Totals{}, fmt.Errorf("selector %.200q: %w", text, err)
		}
		q.selectors = append(q.selectors, conditions(matchers))
	}

	cores := runtime.GOMAXPROCS(0)
	parts := make([]seriesRun, cores*partsPerCore)
	size := cfg.Series/int64(len(parts)) + 1
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cores)
	for i := range parts {
		group.Go(func() (err error) {
			parts[i], err = q.scan(ctx, int64(i)*size, min(int64(i+1)*size, cfg.Series))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return series.Totals{}, err
	}

	var whole seriesRun
	for _, part := range parts {
		if err := whole.join(part); err != nil {
			return series.Totals{}, err
		}
	}
	return series.Totals{Series: whole.series, Samples: whole.samples, Checksum: whole.checksum}, nil
}

type query struct {
	Copy
	fleet      *synthetic.Fleet
	selectors  [][]condition
	start, end int64
}

// A condition is a matcher and its label, which is synthetic.Labels if no series has it.
type condition struct {
	*labels.Matcher
	label synthetic.Label
}

func conditions(matchers []*labels.Matcher) (all []condition) {
	for _, m := range matchers {
		c := condition{Matcher: m}
		for c.label < synthetic.Labels && c.label.String() != m.Name {
			c.label++
		}
		all = append(all, c)
	}
	return all
}

// scan totals the selected series from number first up to, but without, end.
func (q *query) scan(ctx context.Context, first, end int64) (total seriesRun, err error) {
	day, text := new(synthetic.Day), make([]byte, 0, 256)
	for number := first; number < end; number++ {
		if (number-first)%4096 == 0 && ctx.Err() != nil {
			return seriesRun{}, ctx.Err()
		}
		s := q.fleet.Series(number)
		if !q.selects(s, text) {
			continue
		}
		from, to := q.rangeOf(number)
		var count int64
		var sum uint64
		for d := dayOf(from); d <= dayOf(to); d++ {
			if ctx.Err() != nil {
				return seriesRun{}, ctx.Err()
			}
			q.fleet.Fill(day, s, d)
			n, terms := sumSamples(day, from, to)
			count, sum = count+n, sum+terms
		}
		if count > 0 {
			if err := total.join(runOf(q.appendLabels(text, s), count, sum)); err != nil {
				return seriesRun{}, err
			}
		}
	}
	return total, nil
}

// rangeOf returns the part of the query's range in which a series exists.
func (q *query) rangeOf(number int64) (start, end int64) {
	if q.Lifetime == nil {
		return q.start, q.end
	}
	start, end = q.Lifetime(number)
	return max(start, q.start), min(end, q.end)
}

func dayOf(t int64) int64 {
	if t < 0 {
		return (t+1)/synthetic.DayMillis - 1
	}
	return t / synthetic.DayMillis
}

// selects reports whether any selector picks s. It writes label values to text.
func (q *query) selects(s synthetic.Series, text []byte) bool {
selectors:
	for _, selector := range q.selectors {
		for _, c := range selector {
			text = text[:0]
			if c.label < synthetic.Labels {
				text = q.appendValue(text, s, c.label)
			}
			// A matcher does not keep its argument, so the value needs no copy.
			if !c.Matches(unsafe.String(unsafe.SliceData(text), len(text))) {
				continue selectors
			}
		}
		return true
	}
	return false
}

func (q *query) appendValue(dst []byte, s synthetic.Series, l synthetic.Label) []byte {
	if q.Source != "" && l.String() == "source" {
		return append(dst, q.Source...)
	}
	return q.fleet.AppendValue(dst, s, l)
}

func (q *query) appendLabels(set labelSet, s synthetic.Series) labelSet {
	for l := range synthetic.Labels {
		set = append(append(set, l.String()...), 0xFF)
		set = append(q.appendValue(set, s, l), 0xFF)
	}
	return set
}
