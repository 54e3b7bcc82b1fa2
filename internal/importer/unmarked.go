package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// Release 94bc2de8 and earlier ones did not mark computed values, so without its manifest such an export looks raw.
// But all its times lie on the steps of its query, and its values came from samples between those steps.
// So an unmarked export is refused if the cluster has samples of its series between its steps, unless it adds nothing.
// A raw export passes: its times are on no grid, or the saved samples are on the same one, or they lie elsewhere in time.

// A stepGrid is the coarsest set of evenly spaced times that has all of an export's. Its zero value has no times.
type stepGrid struct {
	first, last int64
	// step is 0 while there is only one time.
	step     int64
	hasTimes bool
}

func (g *stepGrid) add(times []int64) {
	if !g.hasTimes {
		*g = stepGrid{first: times[0], last: times[0], hasTimes: true}
	}
	if !g.mayBeSteps() {
		return
	}
	previous := g.first
	for _, t := range times {
		if gap := max(t-previous, previous-t); gap != g.step {
			g.step = gcd(g.step, gap)
		}
		previous = t
	}
	g.first, g.last = min(g.first, times[0]), max(g.last, previous)
}

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// mayBeSteps is false for times that are only whole seconds, or not even that. Most raw samples have such times.
func (g *stepGrid) mayBeSteps() bool { return g.hasTimes && (g.step == 0 || g.step > 1000) }

// reach is how far from a step the samples behind its value may lie. A lone step is taken for a day, which may have 25 hours.
func (g *stepGrid) reach() int64 {
	if g.step == 0 {
		return calendar.Day * 25 / 24
	}
	return g.step
}

func (g *stepGrid) has(t int64) bool { return t == g.first || g.step != 0 && (t-g.first)%g.step == 0 }

// checkUnmarked compares an export that may have computed values with the cluster.
func (j *importJob) checkUnmarked(ctx context.Context, in *input) error {
	if in.grid == nil {
		return nil
	}
	c := &stepCheck{importJob: j, in: in, batch: make(map[string]*steppedSeries)}
	err := c.run(ctx)
	if fault.Is(err, fault.Unauthorized) || isUnreadable(err) {
		j.notes.add(in.Name, "the cluster cannot be read, so the export is taken for raw samples unchecked")
		return nil
	}
	return err
}

// A stepCheck looks for saved samples between the steps of one export, for some of its series at a time.
type stepCheck struct {
	*importJob
	in        *input
	batch     map[string]*steppedSeries
	samples   int
	selection selection
}

// A steppedSeries is a series of the export, and what the cluster has near its times.
type steppedSeries struct {
	samples chunk.Samples
	// saved counts the samples that the cluster has with the same value.
	saved int
	// between is the time of a saved sample that lies between two steps, if hasBetween is set.
	between    int64
	hasBetween bool
}

func (c *stepCheck) run(ctx context.Context) error {
	// A cluster with nothing in the range is the usual target of a copy, and spares reading the export again.
	errFound, g := errors.New("found"), c.in.grid
	err := c.listSaved(ctx, c.around(g.first, g.last, []string{selector.Everything}), func(series.Key) error { return errFound })
	if !errors.Is(err, errFound) {
		return err
	}
	labels := relabeler{labels: c.Mapping.Labels}
	err = c.readExport(ctx, c.in, labels.before(func(key series.Key, samples chunk.Samples) error { return c.add(ctx, key, samples) }))
	if err != nil {
		return err
	}
	return c.compare(ctx)
}

// around returns the query for the samples from which steps between two times may have been computed.
func (c *stepCheck) around(first, last int64, selectors []string) fetch.Query {
	reach := c.in.grid.reach() - 1
	return fetch.Query{Written: true, Match: selectors, Start: max(first-reach, series.MinTime), End: min(last+reach, series.MaxTime)}
}

func (c *stepCheck) add(ctx context.Context, key series.Key, samples chunk.Samples) error {
	s := c.batch[string(key)]
	if s == nil {
		s = new(steppedSeries)
		c.batch[string(key)] = s
		c.selection.add(key)
	}
	s.samples.Times, s.samples.Values = append(s.samples.Times, samples.Times...), append(s.samples.Values, samples.Values...)
	if c.samples += samples.Len(); c.samples < batchSamples && len(c.batch) < batchSeries && c.selection.bytes < batchBytes {
		return nil
	}
	return c.compare(ctx)
}

// compare asks the cluster about the batch, and empties that.
func (c *stepCheck) compare(ctx context.Context) error {
	if c.samples == 0 {
		return nil
	}
	first, last := series.MaxTime, series.MinTime
	for _, s := range c.batch {
		first, last = min(first, s.samples.Times[0]), max(last, s.samples.Times[s.samples.Len()-1])
	}
	err := c.readSaved(ctx, c.around(first, last, c.selection.selectors()), func(key series.Key, saved chunk.Samples) error {
		if s := c.batch[string(key)]; s != nil {
			s.match(saved, c.in.grid)
		}
		return nil
	})
	for key, s := range c.batch {
		if err == nil && s.hasBetween && s.saved < s.samples.Len() {
			err = askAboutUnmarked(fmt.Sprintf("%s has no manifest, and its times are evenly spaced, while the cluster has a sample of %.300v "+
				"between them, at %s; so it may hold steps or aggregates of an earlier release, which would count beside their samples",
				c.in.Name, series.Key(key), result.FormatTime(s.between)))
		}
	}
	clear(c.batch)
	c.samples, c.selection = 0, selection{}
	return err
}

func (s *steppedSeries) match(saved chunk.Samples, g *stepGrid) {
	times := s.samples.Times
	for i, t := range saved.Times {
		if !g.has(t) {
			if !s.hasBetween && times[0]-g.reach() < t && t < times[len(times)-1]+g.reach() {
				s.between, s.hasBetween = t, true
			}
		} else if at, ok := slices.BinarySearch(times, t); ok && series.Bits(saved.Values[i]) == series.Bits(s.samples.Values[at]) {
			s.saved++
		}
	}
}
