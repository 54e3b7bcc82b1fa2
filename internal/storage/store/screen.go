package store

import (
	"context"
	"io"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A Screen sees each item of a batch before it is compared, and reports whether to defer it. It gets the item's offset in
// the batch, its series, and its first and last time. key may read a file, and returns nil if that fails.
type Screen func(offset int, id series.ID, times piece.Range, key func() series.Key) (defers bool)

// screen returns which items of a prepared batch are deferred, or nil without a Screen.
func (p *preparation) screen(v *version.View, items []byte, defers Screen) []bool {
	if defers == nil {
		return nil
	}
	isDeferred, finder := make([]bool, len(p.ids)), keyFinder{view: v}
	var i int
	key := func() series.Key {
		if p.numbers[i] == 0 {
			return p.keys[p.indexes[p.ids[i]]]
		}
		if key, err := finder.keyOf(p.numbers[i]); err == nil {
			return key
		}
		return nil
	}
	for i = range p.ids {
		_, start, end, _ := p.decoder.Span(items[p.starts[i]:]) // encode has checked it
		isDeferred[i] = defers(int(p.starts[i]), p.ids[i], piece.Range{Start: start, End: end}, key)
	}
	return isDeferred
}

// NewestTime returns a time that no sample of the applied entries is after.
func (s *Store) NewestTime() int64 {
	v, err := s.versions.Acquire()
	if err != nil {
		return series.MaxTime
	}
	defer v.Release()
	times := version.TimesOf(v.Segments)
	for m := range v.Memtables {
		times = times.Hull(m.Extent().Times)
	}
	return times.End
}

// NewestTimeOf returns the time of the selected series' newest sample from start through end, or start-1 if they have none.
// It takes a scan's memory.
func (s *Store) NewestTimeOf(ctx context.Context, selectors []selector.Selector, start, end int64) (int64, error) {
	selected, err := s.draftTombstone(selectors, start, end)
	if err != nil {
		return 0, err
	}
	req := stream.Request{Selectors: selectors, Start: start, End: end, Content: stream.Digests, Hidden: true}
	source, err := s.Scan(stream.Scan{Request: req}, selected.Filter)
	if err != nil {
		return 0, err
	}
	defer source.Close()
	for newest := start - 1; ctx.Err() == nil; {
		switch record, err := source.Next(); {
		case err == io.EOF: //nolint:errorlint // an error that only wraps it is a failure
			return newest, nil
		case err != nil:
			return 0, err
		case record.Kind() == stream.Digest || record.Kind() == stream.Piece:
			newest = max(newest, record.Summary().MaxTime)
		case record.Kind() != stream.Progress: // such as a loss, which may hide a sample
			return end, nil
		}
	}
	return 0, ctx.Err()
}
