package store

import (
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
)

// A finder finds the layers that may already hold an entry's samples. It reads
// the disk only for a segment that covers their time and whose filter admits
// their series, so neither live writes nor new series usually make it.
type finder struct {
	segments []*sealed // those that overlap the portion
	frozen   []*fresh  // likewise
	room     int64     // for more filters

	cursors []head.Cursor // for each of frozen, and the active head
	holders []piece.Cursor
}

// A probe is what the finder keeps for a segment.
type probe struct {
	cursor *segment.Cursor
	filter segment.Filter
}

func (f *finder) prepare(all layers, minTime, maxTime, filterBytes int64) {
	some := layers{all.segments, all.heads[:len(all.heads)-1]}.within(minTime, maxTime)
	f.segments, f.frozen, f.room = some.segments, some.heads, filterBytes
	f.cursors = slices.Grow(f.cursors[:0], len(f.frozen)+1)[:len(f.frozen)+1]
	var wanted int64
	for _, layer := range all.segments {
		f.room -= int64(len(layer.probe.filter))
		if layer.probe.filter == nil && layer.Overlaps(minTime, maxTime) {
			wanted += int64(layer.Filter.Size)
		}
	}
	for _, layer := range all.segments {
		if f.room < wanted && !layer.Overlaps(minTime, maxTime) {
			f.room += int64(len(layer.probe.filter))
			layer.probe = probe{}
		}
	}
}

func (f *finder) finish() {
	f.segments, f.frozen = nil, nil
	for i := range f.cursors {
		f.cursors[i].Focus(nil)
	}
	clear(f.holders[:cap(f.holders)])
}

// find returns a cursor at e's series for each such layer, oldest first. The
// series in the active head, if any, is given.
func (f *finder) find(e *entry, active *head.Series) ([]piece.Cursor, error) {
	f.holders = f.holders[:0]
	for _, layer := range f.segments {
		if !layer.Overlaps(e.summary.MinTime, e.summary.MaxTime) {
			continue
		}
		if found, err := f.search(layer, e); err != nil {
			return nil, err
		} else if found {
			f.holders = append(f.holders, layer.probe.cursor)
		}
	}
	for i := range f.cursors {
		s := active
		if i < len(f.frozen) {
			s, _ = f.frozen[i].Find(e.key, e.hash)
		}
		if s != nil && s.MaxTime() >= e.summary.MinTime {
			f.cursors[i].Focus(s)
			f.holders = append(f.holders, &f.cursors[i])
		}
	}
	return f.holders, nil
}

func (f *finder) search(layer *sealed, e *entry) (found bool, err error) {
	p := &layer.probe
	if size := int64(layer.Filter.Size); p.filter == nil && size <= f.room {
		filter, err := layer.ReadFilter()
		if err != nil {
			return false, err
		}
		p.filter, f.room = filter, f.room-size
	}
	if !p.filter.MayContain(e.hash) {
		return false, nil
	}
	if p.cursor == nil {
		p.cursor = layer.Cursor(nil, 0)
	}
	return p.cursor.Find(e.key)
}
