package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// sweepSeries is how many series one command drops at most. It keeps the command under MaxCommandBytes.
const sweepSeries = 1 << 16

// everything selects every series.
var everything = selector.Filter{nil}

// sweepPatience is how long a sweep waits for purges. One sweep then serves a whole burst
// of deletions, and inspections still find the deleted series in the table.
const sweepPatience = time.Minute

// SweepDue reports whether deletions or retention may have left series without samples. It is cheap.
func (s *Store) SweepDue() bool {
	v := s.versions.Current()
	return v.Latest.IsUnswept() && (len(v.Deletions.All) == 0 || time.Since(v.UnsweptSince) >= sweepPatience)
}

// Sweep drops such series from the table. The leader runs it, in the background, when SweepDue says so.
// propose appends a command to the log, and returns once this store has applied it. Sweep may be cut off anywhere.
//
// Replicas must agree on which series have numbers, so series leave through the log. A series may be
// written while the sweep looks at it. So the sweep first marks it, then finds it empty once more,
// and then drops it. A write after the mark takes the mark off, and one before it is found.
func (s *Store) Sweep(ctx context.Context, propose func(context.Context, []byte) error) error {
	removed := s.versions.Current().Latest.Removed
	req := stream.Scan{Request: stream.Request{Start: series.MinTime, End: series.MaxTime, Content: stream.Keys}}
	for {
		empty, last, err := s.findEmpty(ctx, req)
		if err != nil {
			return err
		}
		req.Through = last
		if !empty.IsEmpty() {
			if err := s.drop(ctx, req, empty, propose); err != nil {
				return err
			}
		}
		if last == nil {
			return propose(ctx, command.WithInteger(command.Swept, int64(removed)))
		}
		req.After, req.Through = series.Cursor{Key: last, Time: series.EndOfSeries}, nil
	}
}

func (s *Store) drop(
	ctx context.Context, req stream.Scan, empty *roaring64.Bitmap, propose func(context.Context, []byte) error,
) error {
	mark, err := command.WithNumbers(command.Mark, 0, empty)
	if err != nil {
		return err
	}
	if err := propose(ctx, mark); err != nil {
		return err
	}
	markIndex := s.versions.Current().Latest.MarkIndex
	still, _, err := s.findEmpty(ctx, req)
	if err != nil {
		return err
	}
	drop, err := command.WithNumbers(command.Drop, markIndex, roaring64.And(empty, still))
	if err != nil {
		return err
	}
	return propose(ctx, drop)
}

// findEmpty returns the series without samples. If it stops at sweepSeries of them, last is the key of the last.
func (s *Store) findEmpty(ctx context.Context, req stream.Scan) (_ *roaring64.Bitmap, last series.Key, _ error) {
	sc := newScan(s, req, everything)
	sc.req.Hidden, sc.listed = true, version.AllNumbers
	sc.list = func(sc *scan, row table.Row) (bool, error) {
		has, err := sc.hasSamples(row)
		return !has && err == nil && !sc.view.IsDropped(row.Number), err
	}
	if err := sc.start(); err != nil {
		return nil, nil, err
	}
	defer sc.Close()
	empty := roaring64.New()
	for count := 0; ctx.Err() == nil; {
		record, err := sc.Next()
		if errors.Is(err, io.EOF) {
			return empty, nil, nil
		}
		if err != nil {
			return nil, nil, err
		}
		if record.Kind() == stream.Progress {
			continue
		}
		empty.Add(record.Summary().Sum)
		count++
		if count == sweepSeries {
			return empty, bytes.Clone(record.Key()), nil
		}
	}
	return nil, nil, context.Cause(ctx)
}
