// Package sweep drops from the table the series that deletions or retention have left without samples.
//
// Replicas must agree on which series have numbers, so series leave through the log. A series may be
// written while the sweep looks at it. So the sweep first marks it, then finds it empty once more,
// and then drops it. A write after the mark takes the mark off, and one before it is found.
//
//	if sweeper.IsDue() {
//		err = sweeper.Run(ctx, propose)
//	}
package sweep

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/scan"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// sweepSeries is how many series one command drops at most. It keeps the command under MaxCommandBytes.
const sweepSeries = 1 << 16

// sweepPatience is how long a sweep waits for purges. One sweep then serves a whole burst
// of deletions, and inspections still find the deleted series in the table.
const sweepPatience = time.Minute

// A Sweeper finds the empty series of one store.
type Sweeper struct {
	versions *version.Set
	scanner  *scan.Scanner
}

// New returns a sweeper of a store's files.
func New(versions *version.Set, scanner *scan.Scanner) *Sweeper { return &Sweeper{versions, scanner} }

// IsDue reports whether deletions or retention may have left series without samples. It is cheap.
func (s *Sweeper) IsDue() bool {
	v := s.versions.Current()
	return v.Latest.IsUnswept() && (len(v.Deletions.All) == 0 || time.Since(v.UnsweptSince) >= sweepPatience)
}

// Run drops such series from the table. The leader runs it, in the background, when IsDue says so.
// propose appends a command to the log, and returns once this store has applied it. It may be cut off anywhere.
func (s *Sweeper) Run(ctx context.Context, propose func(context.Context, []byte) error) error {
	removed := s.versions.Current().Latest.Removed
	var keys stream.Bounds
	for {
		empty, last, err := s.findEmpty(ctx, keys)
		if err != nil {
			return err
		}
		keys.Through = last
		if !empty.IsEmpty() {
			if err := s.drop(ctx, keys, empty, propose); err != nil {
				return err
			}
		}
		if last == nil {
			return propose(ctx, command.WithInteger(command.Swept, int64(removed)))
		}
		keys.After, keys.Through = series.Cursor{Key: last, Time: series.EndOfSeries}, nil
	}
}

func (s *Sweeper) drop(
	ctx context.Context, keys stream.Bounds, empty *roaring64.Bitmap, propose func(context.Context, []byte) error,
) error {
	mark, err := command.WithNumbers(command.Mark, 0, empty)
	if err != nil {
		return err
	}
	if err := propose(ctx, mark); err != nil {
		return err
	}
	markIndex := s.versions.Current().Latest.MarkIndex
	still, _, err := s.findEmpty(ctx, keys)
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
func (s *Sweeper) findEmpty(ctx context.Context, keys stream.Bounds) (_ *roaring64.Bitmap, last series.Key, _ error) {
	sc, err := s.scanner.Empty(keys.After, keys.Through)
	if err != nil {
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
