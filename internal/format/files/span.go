package files

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A span sums up a stretch of an export, and checks its order. Stretches may
// begin and end inside a series, so the first series is kept apart from the rest
// until it is known what precedes it. That lets them be read side by side.
type span struct {
	first, last      series.Cursor
	minTime, maxTime int64

	headCount int // of first.Key
	headSum   uint64
	rest      series.Tally
}

// read adds all that from has left, and shows it to visit.
func (s *span) read(ctx context.Context, from runs, visit Visitor) error {
	return each(ctx, from, func(key series.Key, samples chunk.Samples) error {
		if err := s.add(key, samples); err != nil || visit == nil {
			return err
		}
		return visit(key, samples)
	})
}

// A Visitor is shown runs of samples, which are valid during the call.
type Visitor func(series.Key, chunk.Samples) error

func each(ctx context.Context, from runs, visit Visitor) error {
	for ctx.Err() == nil {
		key, samples, err := from.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil && samples.Len() > 0 {
			err = visit(key, samples)
		}
		if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (s *span) add(key series.Key, samples chunk.Samples) error {
	for i, t := range samples.Times[1:] {
		if t <= samples.Times[i] {
			return disorder(series.Cursor{Key: key, Time: samples.Times[i]}, series.Cursor{Key: key, Time: t})
		}
	}
	summary := samples.Summarize()
	first, last := series.Cursor{Key: key, Time: summary.MinTime}, series.Cursor{Key: key, Time: summary.MaxTime}
	return s.join(&span{
		first: first, last: last, minTime: first.Time, maxTime: last.Time,
		headCount: summary.Count, headSum: summary.Sum,
	})
}

// join appends the stretch that follows s.
func (s *span) join(next *span) error {
	switch {
	case next.first.IsZero():
		return nil
	case s.first.IsZero():
		s.first, s.minTime, s.maxTime = next.first.Clone(), next.minTime, next.maxTime
	case s.last.Covers(next.first):
		return disorder(s.last, next.first)
	}
	s.last.Set(next.last)
	s.minTime, s.maxTime = min(s.minTime, next.minTime), max(s.maxTime, next.maxTime)
	if bytes.Equal(next.first.Key, s.first.Key) {
		s.headCount, s.headSum = s.headCount+next.headCount, s.headSum+next.headSum
	} else {
		s.rest.Add(next.first.Key, next.headCount, next.headSum)
	}
	if next.rest.Count > 0 {
		closed := s.rest.Totals()
		closed.Join(next.rest.Closed)
		s.rest = series.Tally{Closed: closed, Key: bytes.Clone(next.rest.Key), Count: next.rest.Count, Sum: next.rest.Sum}
	}
	return nil
}

// totals takes s for a whole result.
func (s *span) totals() (totals series.Totals) {
	if !s.first.IsZero() {
		totals.Add(s.first.Key.Hash(), int64(s.headCount), s.headSum)
		totals.Join(s.rest.Totals())
	}
	return totals
}

func disorder(before, after series.Cursor) error {
	if before.Compare(after) == 0 {
		return fmt.Errorf("%v has two samples at %s", after.Key, formatTime(after.Time))
	}
	return fmt.Errorf("out of order: %v at %s follows %v at %s", after.Key, formatTime(after.Time), before.Key, formatTime(before.Time))
}

func formatTime(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339Nano) }
