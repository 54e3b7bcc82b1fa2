package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// Release 94bc2de8 and earlier ones did not mark computed values, so without its manifest such an export looks raw.
// But all its times lie on the steps of its query, and its values came from saved samples. So an unmarked export is refused
// if it adds samples while the cluster has others between its steps, or if it fills most of the intervals between saved
// samples with repeats. A raw export passes: it fills only some intervals, or lies elsewhere in time.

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

// mayBeSteps is false for times that have nothing in common.
func (g *stepGrid) mayBeSteps() bool { return g.hasTimes && g.step != 1 }

// isCoarse is false for times that are only whole seconds, or not even that. Most raw samples have such times.
func (g *stepGrid) isCoarse() bool { return g.step == 0 || g.step > 1000 }

// reach is how far from a step the samples behind its value may lie. A lone step is taken for a day, which may have 25 hours.
func (g *stepGrid) reach() int64 { return cmp.Or(g.step, calendar.Day*25/24) }

func (g *stepGrid) has(t int64) bool { return t == g.first || g.step != 0 && (t-g.first)%g.step == 0 }

// An unmarkedExport may have computed values under their own labels, without saying so.
type unmarkedExport struct {
	name string
	grid stepGrid
	read func(files.Visitor) error
}

// noteUnmarkedPart lists a table as unmarked if it is a Parquet file that an export wrote. Without a manifest, such
// a file is never verified, so --unchecked says nothing about its values.
func (j *importJob) noteUnmarkedPart(ctx context.Context, in *input, r *files.Reader) error {
	if j.Cluster == nil || j.isTrial || j.AsRaw || in.hasManifest || in.isPipe {
		return nil
	}
	if isLone, err := r.IsLonePart(); err != nil || !isLone {
		return err
	}
	export := unmarkedExport{name: r.Name, read: func(visit files.Visitor) error {
		part, err := in.Open()
		if err != nil {
			return err
		}
		defer part.Close()
		return part.Visit(ctx, visit)
	}}
	err := export.read(func(_ series.Key, samples chunk.Samples) error {
		export.grid.add(samples.Times)
		return nil
	})
	if export.grid.mayBeSteps() {
		j.unmarked = append(j.unmarked, export)
	}
	return err
}

// checkUnmarked compares an export with the cluster.
func (j *importJob) checkUnmarked(ctx context.Context, export unmarkedExport) error {
	c := &stepCheck{importJob: j, export: export, batch: make(map[string]*steppedSeries)}
	err := c.run(ctx)
	if fault.Is(err, fault.Unauthorized) || isUnreadable(err) {
		j.notes.add(export.name, "the cluster cannot be read, so the export is taken for raw samples unchecked")
		return nil
	}
	return err
}

// A stepCheck compares one export with the saved samples near its times, for some of its series at a time.
type stepCheck struct {
	*importJob
	export    unmarkedExport
	batch     map[string]*steppedSeries
	samples   int
	selection selection

	// intervals counts those from one saved sample to the next, where the export has both.
	// In repeating of them, it adds samples that all have the value of the first.
	intervals, repeating int
}

// A steppedSeries is a series of the export, and what the cluster has near its times.
type steppedSeries struct {
	samples chunk.Samples
	// saved counts the samples that the cluster has with the same value.
	saved int
	// between is the time of a saved sample that lies between two steps, if hasBetween is set.
	between    int64
	hasBetween bool
	// rest is the index that follows the newest saved sample so far, or 0 if the export lacks that sample.
	rest int
}

func (c *stepCheck) run(ctx context.Context) error {
	// A cluster with nothing in the range is the usual target of a copy, and spares reading the export again.
	errFound, g := errors.New("found"), c.export.grid
	err := c.listSaved(ctx, c.around(g.first, g.last, []string{selector.Everything}), func(series.Key) error { return errFound })
	if !errors.Is(err, errFound) {
		return err
	}
	labels := relabeler{labels: c.Mapping.Labels}
	err = c.export.read(labels.before(func(key series.Key, samples chunk.Samples) error { return c.add(ctx, key, samples) }))
	if err == nil {
		err = c.compare(ctx)
	}
	if err == nil && 2*c.repeating > c.intervals {
		err = askAboutUnmarked(c.export.name + " has no manifest, and between most of the saved samples it only repeats their values; " +
			"so it may hold steps of an earlier release, which would count beside those samples")
	}
	return err
}

// around returns the query for the samples from which steps between two times may have been computed.
func (c *stepCheck) around(first, last int64, selectors []string) fetch.Query {
	reach := c.export.grid.reach() - 1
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
			c.match(s, saved)
		}
		return nil
	})
	for key, s := range c.batch {
		if err == nil && s.hasBetween && s.saved < s.samples.Len() {
			err = askAboutUnmarked(fmt.Sprintf("%s has no manifest, and its times are evenly spaced, while the cluster has a sample of %.300v "+
				"between them, at %s; so it may hold steps or aggregates of an earlier release, which would count beside their samples",
				c.export.name, series.Key(key), result.FormatTime(s.between)))
		}
	}
	clear(c.batch)
	c.samples, c.selection = 0, selection{}
	return err
}

// match takes the next saved samples of s.
func (c *stepCheck) match(s *steppedSeries, saved chunk.Samples) {
	g, times, values := &c.export.grid, s.samples.Times, s.samples.Values
	for i, t := range saved.Times {
		if !s.hasBetween && g.isCoarse() && !g.has(t) && times[0]-g.reach() < t && t < times[len(times)-1]+g.reach() {
			s.between, s.hasBetween = t, true
		}
		at, ok := slices.BinarySearch(times, t)
		if !ok || series.Bits(saved.Values[i]) != series.Bits(values[at]) {
			s.rest = 0
			continue
		}
		if s.saved++; s.rest > 0 {
			isNew := func(v float64) bool { return series.Bits(v) != series.Bits(values[s.rest-1]) }
			if c.intervals++; s.rest < at && !slices.ContainsFunc(values[s.rest:at], isNew) {
				c.repeating++
			}
		}
		s.rest = at + 1
	}
}
