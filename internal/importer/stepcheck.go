package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// A stepCheck compares unmarked exports with the saved samples near their times, for some of their series at a time.
type stepCheck struct {
	*importJob
	// batch has the series by their keys in the cluster, once for each export.
	batch     map[string][]*steppedSeries
	samples   int
	selection selection
}

// A steppedSeries is a series of one export, and what the cluster has near its times.
type steppedSeries struct {
	export  *unmarkedExport
	samples chunk.Samples
	// isSaved says at which of those times the cluster has a sample. equal counts the ones with the same value.
	isSaved []bool
	equal   int
	// between is the time of a saved sample that lies between two steps, if hasBetween is set.
	between    int64
	hasBetween bool
	// lastSaved is the time of the latest saved sample so far. hasSameInterval says that two of those lie one step apart.
	lastSaved       int64
	hasSameInterval bool
}

// checkSteps fails if any of some exports may hold values that were computed from the cluster's. read gives their samples.
func (j *importJob) checkSteps(ctx context.Context, exports []*unmarkedExport, read func(exportVisitor) error) error {
	c := &stepCheck{importJob: j, batch: make(map[string][]*steppedSeries)}
	if err := c.run(ctx, exports, read); fault.Is(err, fault.Unauthorized) || isUnreadable(err) {
		return j.checkStepsUnseen(exports, err)
	} else if err != nil {
		return err
	}
	for _, export := range exports {
		// Steps repeat everywhere but where a sample has been deleted since. Raw samples do so only for an idle meter.
		if !export.mayBeFeed && export.overlaps && export.repeats > 0 && export.repeats >= export.others {
			return askAboutUnmarked(export.name + " has no manifest, and where the cluster has no sample, it mostly only repeats the value before; " +
				"so it may hold steps, which would count beside the samples that they came from")
		}
	}
	return nil
}

// checkStepsUnseen is for a cluster that cannot be read.
func (j *importJob) checkStepsUnseen(exports []*unmarkedExport, cause error) error {
	for _, export := range exports {
		if !export.mayBeFeed {
			return askAboutUnmarked(fmt.Sprintf("%s has no manifest, and its times are evenly spaced, so it may hold steps or aggregates; "+
				"the cluster cannot be read to find out whether it has their samples (%v)", export.name, cause))
		}
	}
	j.Note("the cluster cannot be read, so the input is not compared with what it holds")
	return nil
}

func (c *stepCheck) run(ctx context.Context, exports []*unmarkedExport, read func(exportVisitor) error) error {
	// A cluster with nothing in the range is the usual target of a copy, and spares reading the exports again.
	anything := fetch.Query{Written: true, Match: []string{selector.Everything}, Start: series.MaxTime, End: series.MinTime}
	for _, export := range exports {
		from, to := export.grid.around(export.grid.first, export.grid.last)
		anything.Start, anything.End = min(anything.Start, from), max(anything.End, to)
	}
	errFound := errors.New("found")
	if err := c.listSaved(ctx, anything, func(series.Key) error { return errFound }); !errors.Is(err, errFound) {
		return err
	}
	err := read(func(export *unmarkedExport, key series.Key, samples chunk.Samples) error {
		return c.add(ctx, export, key, samples)
	})
	if err != nil {
		return err
	}
	return c.compare(ctx)
}

func (c *stepCheck) add(ctx context.Context, export *unmarkedExport, key series.Key, samples chunk.Samples) error {
	key, err := c.view.savedKey(key)
	if err != nil {
		return err
	}
	known := c.batch[string(key)]
	at := slices.IndexFunc(known, func(s *steppedSeries) bool { return s.export == export })
	if at < 0 {
		at, known = len(known), append(known, &steppedSeries{export: export, lastSaved: series.MaxTime})
		c.batch[string(key)] = known
		c.selection.add(key)
	}
	known[at].append(samples)
	if c.samples += samples.Len(); c.samples < batchSamples && len(c.batch) < batchSeries && !c.view.fillsQuery(c.selection.size) {
		return nil
	}
	return c.compare(ctx)
}

// compare asks the cluster about the batch, and empties that.
func (c *stepCheck) compare(ctx context.Context) error {
	if c.samples == 0 {
		return nil
	}
	query := fetch.Query{Written: true, Match: c.selection.selectors(), Start: series.MaxTime, End: series.MinTime}
	for _, known := range c.batch {
		for _, s := range known {
			from, to := s.around()
			query.Start, query.End = min(query.Start, from), max(query.End, to)
		}
	}
	err := c.readSaved(ctx, query, func(key series.Key, saved chunk.Samples) error {
		for _, s := range c.batch[string(key)] {
			s.match(saved)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for key, known := range c.batch {
		for _, s := range known {
			if s.hasBetween && s.equal < s.samples.Len() {
				return askAboutUnmarked(fmt.Sprintf("%s has no manifest, and its times are evenly spaced, while the cluster has a sample of %.300v "+
					"between them, at %s; so it may hold steps or aggregates, which would count beside their samples",
					s.export.name, series.Key(key), result.FormatTime(s.between)))
			}
			s.countStretches()
		}
	}
	clear(c.batch)
	c.samples, c.selection = 0, selection{}
	return nil
}

// append takes the series' next samples. A table may have a row twice.
func (s *steppedSeries) append(samples chunk.Samples) {
	for i, t := range samples.Times {
		if n := s.samples.Len(); n == 0 || s.samples.Times[n-1] < t {
			s.samples.Append(t, samples.Values[i])
			s.isSaved = append(s.isSaved, false)
		}
	}
}

func (s *steppedSeries) around() (from, to int64) {
	return s.export.grid.around(s.samples.Times[0], s.samples.Times[s.samples.Len()-1])
}

// match takes the next saved samples of the series.
func (s *steppedSeries) match(saved chunk.Samples) {
	grid := &s.export.grid
	from, to := s.around()
	first, _ := slices.BinarySearch(saved.Times, from)
	for i := first; i < saved.Len() && saved.Times[i] <= to; i++ {
		t := saved.Times[i]
		s.lastSaved, s.hasSameInterval = t, s.hasSameInterval || t-s.lastSaved == grid.step
		if at, ok := slices.BinarySearch(s.samples.Times, t); ok {
			if s.isSaved[at], s.export.overlaps = true, true; series.Bits(saved.Values[i]) == series.Bits(s.samples.Values[at]) {
				s.equal++
			}
		} else if !s.hasBetween && grid.isBetween(t, s.samples.Times, at) {
			s.between, s.hasBetween = t, true
		}
	}
}

// repeatsOnly reports whether all the values are v.
func repeatsOnly(values []float64, v float64) bool {
	return !slices.ContainsFunc(values, func(other float64) bool { return series.Bits(other) != series.Bits(v) })
}

// countStretches tells the export of each stretch of samples that the cluster lacks.
func (s *steppedSeries) countStretches() {
	values, count := s.samples.Values, s.samples.Len()
	if s.hasSameInterval && repeatsOnly(values, values[0]) { // a steady series, whose raw samples repeat too
		return
	}
	for start, end := 0, 0; end < count; start = end {
		for end < count && s.isSaved[end] == s.isSaved[start] {
			end++
		}
		if s.isSaved[start] {
			continue
		}
		repeats := repeatsOnly(values[start:end], values[max(start-1, 0)])
		// A series that the cluster lacks throughout tells nothing, unless it ends early, as a look-back at an earlier sample would.
		switch isNew := start == 0 && end == count; {
		case repeats && (!isNew || s.samples.Times[count-1] < s.export.grid.last):
			s.export.repeats++
		case !isNew:
			s.export.others++
		}
	}
}
