package upload

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"kestrelgrid.example/sluice/internal/format/mapping"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// compareRival returns the rival's question if a saved sample speaks for it, or if one that might cannot be read.
func (c *comparison) compareRival(ctx context.Context, rival mapping.Rival) error {
	e := evidence{rival: rival, replaces: c.Replace, wanted: make(map[string]*comparedSeries)}
	selected := &e.selected
	query := fetch.Query{Written: true, Start: series.MaxTime, End: series.MinTime}
	for _, s := range c.batch {
		if labels := rival.Series(s.labels); labels != nil {
			e.wanted[e.strip(labels)] = s
			selected.add(labels)
			s.extend(&query, rival.Reach)
		}
	}
	if len(selected.labels) == 0 {
		return nil
	}
	var nameless []string
	if selected.labels["__name__"] == nil {
		nameless = []string{`__name__=""`}
	}
	query.Match = selected.selectors(func(string) strictness { return mustEqual }, nameless...)
	switch err := c.readSaved(ctx, query, e.add); {
	case isUnreadable(err):
		return fmt.Errorf("%w (or it may be so, and a sample cannot be read: %v)", rival.Question(), err) //nolint:errorlint // the question is the error
	case err != nil:
		return err
	}
	return e.endSeries()
}

// An evidence looks through saved samples for one that speaks for a rival.
type evidence struct {
	rival    mapping.Rival
	replaces bool
	// wanted has the series of the input, by the saved series that would show the rival. Those are the selected.
	wanted   map[string]*comparedSeries
	selected selection
	last     lastSaved
}

// lastSaved describes a saved series as far as it is read. Its last sample waits for the time of the next.
type lastSaved struct {
	key        series.Key
	samples    int
	time, step int64
	counts     bool
	// fits says that an earlier sample speaks for the rival, and repeats that the input has one of them too.
	fits, repeats bool
	// continues says that the input comes just one more step after the last three samples, or the only two.
	continues bool
}

// strip removes the labels that do not count, and returns the others as one text.
func (e *evidence) strip(labels map[string]string) string {
	for _, name := range e.rival.Ignored {
		delete(labels, name)
	}
	return fmt.Sprintf("%q", labels)
}

func (e *evidence) add(key series.Key, saved chunk.Samples) error {
	labels := key.Map()
	if e.rival.MayHaveMore {
		maps.DeleteFunc(labels, func(name, _ string) bool { return e.selected.labels[name] == nil && name != mapping.ColumnLabel })
	}
	s, last := e.wanted[e.strip(labels)], &e.last
	if s == nil {
		return nil
	}
	if !bytes.Equal(key, last.key) {
		if err := e.endSeries(); err != nil {
			return err
		}
		*last = lastSaved{key: bytes.Clone(key)}
	}
	for i, t := range saved.Times {
		if e.weigh(t); last.fits && !e.rival.MovesTimes {
			return e.rival.Question()
		}
		// What an earlier run of this same import has saved shows nothing.
		at, ok := slices.BinarySearch(s.samples.Times, t)
		step := t - last.time
		last.continues = s.samples.Times[0]-t == step && (last.samples < 2 || step == last.step)
		last.step, last.samples = step, last.samples+1
		last.time, last.counts = t, !ok || !bytes.Equal(key, s.key) || series.Bits(saved.Values[i]) != series.Bits(s.samples.Values[at])
		last.repeats = last.repeats || !last.counts
	}
	return nil
}

// weigh notes whether the last sample speaks for the rival.
func (e *evidence) weigh(next int64) {
	e.last.fits = e.last.fits || e.last.counts && (e.rival.Fits == nil || e.rival.Fits(e.last.time, next))
}

// endSeries returns the question if the last series speaks for the rival.
func (e *evidence) endSeries() error {
	e.weigh(series.MaxTime)
	isRefuted := e.rival.MovesTimes && !e.replaces && (e.last.continues || e.last.repeats)
	if e.last.fits && !isRefuted {
		return e.rival.Question()
	}
	return nil
}
