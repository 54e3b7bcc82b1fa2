package repair

import (
	"bytes"
	"context"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// A Slice is the part of a store that replicas compare at once: the series
// after one key and through another, from Start to End. An empty key is no bound.
type Slice struct {
	After, Through series.Key
	Start, End     int64
}

func (s Slice) String() string {
	return "the series from " + formatKey(s.After, "the first") + " to " + formatKey(s.Through, "the last") +
		", from " + FormatTime(s.Start) + " to " + FormatTime(s.End)
}

// A Tally sums up a Slice. It is the same on replicas that have applied the same entries, whatever their files.
type Tally struct {
	Samples int64
	Sum     uint64
	// Reach is the last entry whose effects it may show.
	Reach uint64
}

// Agrees reports whether two tallies are of the same samples.
func (t Tally) Agrees(other Tally) bool { return t.Samples == other.Samples && t.Sum == other.Sum }

// FirstSlice returns the first of the slices that together cover the store. It is not yet cut by key.
func (s *Repairer) FirstSlice() Slice { return s.sliceFrom(series.MinTime) }

// NextSlice returns the slice that follows the given slice, if there is any.
func (s *Repairer) NextSlice(last Slice) (next Slice, found bool) {
	if len(last.Through) > 0 {
		return Slice{After: last.Through, Start: last.Start, End: last.End}, true
	}
	return s.sliceFrom(last.End + 1), last.End < series.MaxTime
}

// sliceFrom ends a slice with the day of the next segment, so that each reads few files.
func (s *Repairer) sliceFrom(start int64) Slice {
	slice := Slice{Start: start, End: series.MaxTime}
	for _, f := range s.versions.Current().Segments {
		if f.Times.End >= start {
			slice.End = min(slice.End, chunk.WindowStart(f.Times.End)+chunk.Window-1)
		}
	}
	return slice
}

// Tally sums up a slice from the summaries of its pieces. It holds as much as a scan.
// If maxPieces is not 0, it shortens the slice to the series that have about so many.
func (s *Repairer) Tally(ctx context.Context, slice *Slice, maxPieces int) (t Tally, _ error) {
	applied := s.host.Applied()
	v, err := s.versions.Acquire()
	if err != nil {
		return t, err
	}
	defer v.Release()
	if applied < v.Mended {
		return t, ErrOutOfStep
	}
	var (
		want   = Want{After: series.After(slice.After, nil), Through: slice.Through, Start: slice.Start, End: slice.End}
		pieces int
		last   series.Key
	)
	err = s.visitPieces(ctx, v, &want, piece.Summarized, func(key series.Key, p piece.Piece) bool {
		if last != nil && !bytes.Equal(key, last) {
			slice.Through = last
			return false
		}
		if pieces++; pieces == maxPieces {
			last = bytes.Clone(key)
		}
		t.Samples += int64(p.Count)
		t.Sum += (p.Sum + p.NaNSum) * (xxhash.Sum64(key) | 1)
		return true
	})
	t.Reach = s.reach()
	return t, err
}
