package upload

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/format/mapping"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// compareRival returns the rival's question if a saved sample speaks for it, or if one that might cannot be read.
func (c *comparison) compareRival(ctx context.Context, rival mapping.Rival) error {
	e := evidence{rival: rival, wanted: make(map[string]*comparedSeries)}
	var selected selection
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
	return e.weigh(series.MaxTime)
}

// An evidence looks through saved samples for one that speaks for a rival.
type evidence struct {
	rival mapping.Rival
	// wanted has the series of the input, by the saved series that would show the rival.
	wanted map[string]*comparedSeries

	// These describe the last sample, which waits for the time of the next.
	key    series.Key
	time   int64
	counts bool
}

// strip removes the labels that do not count, and returns the others as one text.
func (e *evidence) strip(labels map[string]string) string {
	for _, name := range e.rival.Ignored {
		delete(labels, name)
	}
	return fmt.Sprintf("%q", labels)
}

func (e *evidence) add(key series.Key, saved chunk.Samples) error {
	s := e.wanted[e.strip(key.Map())]
	if s == nil {
		return nil
	}
	if !bytes.Equal(key, e.key) {
		if err := e.weigh(series.MaxTime); err != nil {
			return err
		}
		e.key, e.counts = bytes.Clone(key), false
	}
	for i, t := range saved.Times {
		if err := e.weigh(t); err != nil {
			return err
		}
		// What an earlier run of this same import has saved shows nothing.
		at, ok := slices.BinarySearch(s.samples.Times, t)
		e.time, e.counts = t, !ok || !bytes.Equal(key, s.key) || series.Bits(saved.Values[i]) != series.Bits(s.samples.Values[at])
	}
	return nil
}

// weigh returns the question if the last sample speaks for the rival.
func (e *evidence) weigh(next int64) error {
	if e.counts && (e.rival.Fits == nil || e.rival.Fits(e.time, next)) {
		return e.rival.Question()
	}
	return nil
}
