package files

import (
	"context"
	"errors"
	"io"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/vector"
)

// A span sums up a stretch of an export, and checks its order.
type span struct {
	result.Span
	times timeRange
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
	if !vector.Rises(samples.Times[1:], samples.Times[0]) {
		return findDisorder(key, samples.Times)
	}
	summary := samples.Summarize()
	s.times.cover(timeRange{summary.MinTime, summary.MaxTime, true})
	return s.Add(key, summary)
}

func findDisorder(key series.Key, times []int64) error {
	for times[0] < times[1] {
		times = times[1:]
	}
	return result.Disorder(series.Cursor{Key: key, Time: times[0]}, series.Cursor{Key: key, Time: times[1]})
}

// content sums up an export from its start.
type content struct {
	result.State
	first series.Cursor
	times timeRange
	// filesChecked says that each file's CRC was compared on the way.
	filesChecked bool
}

// append adds the stretch that follows.
func (c *content) append(next *span) error {
	if c.first.IsZero() {
		c.first = next.First()
	}
	c.times.cover(next.times)
	return c.Append(&next.Span)
}

// A timeRange runs from the earliest sample to the latest, if there is any.
type timeRange struct {
	min, max int64
	any      bool
}

func (r *timeRange) cover(other timeRange) {
	if !r.any {
		*r = other
	} else if other.any {
		r.min, r.max = min(r.min, other.min), max(r.max, other.max)
	}
}
