package importer

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/importer/mapping"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// These bound what one query compares.
const batchSeries, batchSamples = 1 << 14, 1 << 20

const newSeriesFlag = "--new-series"

// A comparison checks the series of the tables against the cluster, some at a time. It never changes how a table is read.
// It refuses the import if
//
//   - the cluster has another value for a sample, and Replace is not set;
//   - Replace is set, and a series has no saved sample at any of its times, as when a correction spells a label otherwise;
//   - Replace is set, and a table has the saved values at other times, as when a correction has the wrong zone;
//   - a table's series lack its title or some of its header, and its samples would join a series that the cluster already has.
type comparison struct {
	*importJob
	resolver  *resolver
	batch     []*comparedSeries
	samples   int
	selection selection
	shifts    shiftCheck
	// unmatched has the first of the series in which Replace finds nothing to replace, and unmatchedCount counts them all.
	unmatched      []string
	unmatchedCount int
}

// A comparedSeries is a series of the input, and what the cluster has at its times.
type comparedSeries struct {
	// key is the one in the cluster, and inputKey lacks what a proxy adds.
	key, inputKey series.Key
	table         *origin
	// samples are those in the present batch. A long series goes on in the next.
	samples chunk.Samples
	// total counts the samples so far, and found those of them at whose times the cluster has one.
	total, found int
	// replacesSome says that one of the present batch would replace another value.
	replacesSome bool
}

// checkAgainstCluster fails if the cluster would refuse some of the tables' samples, or might count them twice.
func (j *importJob) checkAgainstCluster(ctx context.Context) error {
	if j.tables.count == 0 {
		return nil
	}
	if err := j.checkSpellings(ctx); err != nil || j.Replace && j.NewSeries && j.AllowShift && j.barredTable() == nil {
		return err
	}
	c := &comparison{importJob: j}
	c.resolver = j.newResolver(func(key series.Key, samples chunk.Samples) error { return c.add(ctx, key, samples) })
	_, err := c.resolver.run(ctx)
	if err == nil {
		err = c.compare(ctx, true)
	}
	switch {
	case fault.Is(err, fault.Unauthorized):
		return j.checkUnseen("the token may not read")
	case isUnreadable(err) && j.Replace:
		return j.checkUnseen(fmt.Sprintf("a sample cannot be read (%v)", err))
	case err != nil:
		return err
	case c.unmatchedCount > 0:
		return cmp.Or(c.shifts.err(), c.askAboutUnmatched())
	}
	return c.shifts.err()
}

// barredTable returns the first table that must not change a saved series, or nil.
func (j *importJob) barredTable() *origin {
	for i := range j.origins {
		if j.origins[i].barsJoining() {
			return &j.origins[i]
		}
	}
	return nil
}

// isUnreadable reports whether a read has failed at a sample that no retry would get.
func isUnreadable(err error) bool {
	return slices.Contains([]fault.Reason{fault.Contested, fault.ArchiveUnreadable}, fault.ReasonOf(err))
}

// checkUnseen is for a cluster that cannot be read. The cluster refuses conflicts itself, but makes none of the other checks.
func (j *importJob) checkUnseen(cause string) error {
	if file := j.barredTable(); file != nil {
		return j.askAboutJoin(file, cause+" to find out whether the cluster has their series")
	}
	if j.Replace && !j.NewSeries {
		return &mapping.Question{
			Reason:  "--replace checks that each series has a sample to replace, and " + cause,
			Choices: []mapping.Choice{{Meaning: "without that check", Flags: []string{newSeriesFlag}}},
		}
	}
	j.Note(cause + ", so the table is not compared with what the cluster holds")
	return nil
}

func (c *comparison) add(ctx context.Context, key series.Key, samples chunk.Samples) error {
	if len(c.batch) == 0 || !bytes.Equal(key, c.batch[len(c.batch)-1].inputKey) {
		savedKey, err := c.view.savedKey(key)
		if err != nil {
			return err
		}
		c.batch = append(c.batch, &comparedSeries{key: savedKey, inputKey: bytes.Clone(key)})
	}
	s := c.batch[len(c.batch)-1]
	if s.samples.Len() == 0 {
		c.selection.add(s.key)
	}
	s.samples.Times, s.samples.Values = append(s.samples.Times, samples.Times...), append(s.samples.Values, samples.Values...)
	s.table, s.total = c.resolver.table, s.total+samples.Len()
	if c.samples += samples.Len(); c.samples < batchSamples && len(c.batch) < batchSeries && !c.view.fillsQuery(c.selection.size) {
		return nil
	}
	return c.compare(ctx, false)
}

// compare asks the cluster about the batch, and empties that. Its last series stays unless the input has ended.
func (c *comparison) compare(ctx context.Context, hasEnded bool) error {
	if err := c.compareSamples(ctx); err != nil {
		return err
	}
	if err := c.lookForShifts(ctx); err != nil {
		return err
	}
	whole := c.batch
	if c.batch, c.samples, c.selection = nil, 0, (selection{}); !hasEnded {
		last := whole[len(whole)-1]
		whole, c.batch = whole[:len(whole)-1], []*comparedSeries{last}
		last.samples, last.replacesSome = chunk.Samples{}, false
	}
	for _, s := range whole {
		if c.Replace && !c.NewSeries && s.table != nil && s.found == 0 {
			const listed = 10
			if c.unmatchedCount++; len(c.unmatched) < listed {
				c.unmatched = append(c.unmatched, fmt.Sprintf("%.300v", s.key))
			}
		}
	}
	return c.checkJoins(ctx, whole)
}

func (c *comparison) compareSamples(ctx context.Context) error {
	if c.samples == 0 {
		return nil
	}
	query := fetch.Query{Written: true, Match: c.selection.selectors(), Start: series.MaxTime, End: series.MinTime}
	byKey := make(map[string]*comparedSeries, len(c.batch))
	for _, s := range c.batch {
		if n := s.samples.Len(); n > 0 {
			byKey[string(s.key)] = s
			query.Start, query.End = min(query.Start, s.samples.Times[0]), max(query.End, s.samples.Times[n-1])
		}
	}
	return c.readSaved(ctx, query, func(key series.Key, saved chunk.Samples) error {
		if s := byKey[string(key)]; s != nil {
			return c.match(s, saved)
		}
		return nil
	})
}

// match counts the times that s shares with saved samples of its series.
func (c *comparison) match(s *comparedSeries, saved chunk.Samples) error {
	for i, t := range saved.Times {
		at, ok := slices.BinarySearch(s.samples.Times, t)
		if !ok {
			continue
		}
		s.found++
		switch {
		case series.Bits(saved.Values[i]) == series.Bits(s.samples.Values[at]):
		case s.table.barsJoining():
			return c.askAboutSaved(s)
		case !c.Replace:
			return fmt.Errorf("%v has %v at %s, but another value is already saved, %v; check --tz and the other flags. "+
				"Where the cluster has another value, --replace overwrites it", s.key, s.samples.Values[at], result.FormatTime(t), saved.Values[i])
		default:
			s.replacesSome = true
		}
	}
	return nil
}

// checkJoins looks for the series that may not join saved ones, at any time, unless the cluster has all their samples.
func (c *comparison) checkJoins(ctx context.Context, some []*comparedSeries) error {
	var selected selection
	unsaved := make(map[string]*comparedSeries)
	for _, s := range some {
		if s.table.barsJoining() && s.found < s.total {
			unsaved[string(s.key)] = s
			selected.add(s.key)
		}
	}
	if len(unsaved) == 0 {
		return nil
	}
	query := fetch.Query{Written: true, Match: selected.selectors(), Start: series.MinTime, End: series.MaxTime}
	return c.listSaved(ctx, query, func(key series.Key) error {
		if s := unsaved[string(key)]; s != nil {
			return c.askAboutSaved(s)
		}
		return nil
	})
}

func (c *comparison) askAboutSaved(s *comparedSeries) error {
	return c.askAboutJoin(s.table, fmt.Sprintf("the cluster has other readings in %.300v", s.key))
}

func (c *comparison) askAboutUnmatched() error {
	if more := c.unmatchedCount - len(c.unmatched); more > 0 {
		c.unmatched = append(c.unmatched, fmt.Sprintf("and %d more", more))
	}
	return &mapping.Question{
		Reason: "--replace finds no saved sample at any of the times of these series, so their labels or times may be " +
			"spelt otherwise than in the readings that they correct:\n    " + strings.Join(c.unmatched, "\n    "),
		Choices: []mapping.Choice{{Meaning: "those are new, and count beside any others", Flags: []string{newSeriesFlag}}},
		Hint:    "To correct saved series, give the table their labels, with --label, --drop-label or a mapping file, and their --tz.",
	}
}
