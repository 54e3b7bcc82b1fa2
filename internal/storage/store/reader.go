package store

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// What the segments of one scan or job may read ahead together, and its tables.
const (
	readAheadBytes      = 384 << 10
	tableReadAheadBytes = 128 << 10
)

// A reader reads one series at a time from some segments and memtables, without the samples
// that tombstones hide. Series must come in the order of their keys, or else after a rewind.
type reader struct {
	piece.Union
	segments   []*segmentReader
	memtables  []*memtableReader
	large      []*memtable // those that are worth warming
	tombstones []*tombstone
	overriders []*segment.Cursor // segments that take samples away, and add none

	span    piece.Range
	numbers numberRange // of all that it reads
	edit    uint64      // the last one that the current series reflects

	layers  []piece.Layer
	matched []*tombstone
	masks   []*piece.Mask // the first masked are in use
	masked  int
	scratch piece.MaskScratch
}

type segmentReader struct {
	*segmentFile
	readAhead    int64
	cursor       *segment.Cursor // nil until it is needed
	replacements []piece.Layer   // some of reader.overriders
}

type memtableReader struct {
	*memtable
	loaded head.Series
}

func newReader(segments []*segmentFile, tombstones []*tombstone, readAhead int64) *reader {
	r := &reader{tombstones: tombstones, span: allTimes, numbers: noNumbers}
	share := readAhead / int64(max(len(segments), 2))
	for _, f := range segments {
		r.segments = append(r.segments, &segmentReader{segmentFile: f, readAhead: share})
		r.numbers = r.numbers.hull(f.numbers())
	}
	return r
}

// newViewReader returns a reader of all that v holds in span.
func newViewReader(v *view, span piece.Range, readAhead int64) *reader {
	segments := where(v.Segments, func(f *segmentFile) bool { return f.Times.Overlaps(span) })
	tombstones := where(v.tombstones(), func(t *tombstone) bool { return t.times.Overlaps(span) })
	r := newReader(segments, tombstones, readAhead)
	r.span = span
	for m := range v.memtables {
		r.addMemtable(m, m == v.active)
	}
	return r
}

// addMemtable adds one that is newer than all that r has.
func (r *reader) addMemtable(m *memtable, active bool) {
	e := m.extent()
	overlaps := e.times.Overlaps(r.span)
	if overlaps {
		r.numbers = r.numbers.hull(e.numbers)
	}
	if overlaps && e.series >= warmFrom {
		r.large = append(r.large, m)
	}
	// A replacement may yet bring samples in the span to the active memtable.
	if overlaps || active {
		r.memtables = append(r.memtables, &memtableReader{memtable: m})
	}
	r.edit = e.edit
}

// subtractOverriders also hides what the later segments of c have replaced. A scan reads those
// segments, so it has no need of this. But a merge moves samples past them.
func (r *reader) subtractOverriders(c *contents) {
	cursors := make(map[*segmentFile]*segment.Cursor)
	for _, f := range r.segments {
		for _, later := range c.overriders(f.segmentFile) {
			if slices.ContainsFunc(r.segments, func(input *segmentReader) bool { return input.segmentFile == later }) {
				continue
			}
			if cursors[later] == nil {
				cursors[later] = later.open().Cursor(0)
				r.overriders = append(r.overriders, cursors[later])
			}
			f.replacements = append(f.replacements, cursors[later])
		}
	}
}

// focus turns to a series, in the memtables and in the segments that overlap span. It reads no file.
func (r *reader) focus(key series.Key, number uint64, span piece.Range) {
	r.layers, r.matched, r.masked = r.layers[:0], r.matched[:0], 0
	for _, t := range r.tombstones {
		if t.filter.Matches(key) {
			r.matched = append(r.matched, t)
		}
	}
	for _, c := range r.overriders {
		c.Focus(key, number)
	}
	for _, f := range r.segments {
		if f.numbers().has(number) && f.Times.Overlaps(span) {
			r.add(f.focus(key, number), f.Deleted, f.replacements)
		}
	}
	for _, m := range r.memtables {
		m.mu.RLock()
		if m.samples.Times.Overlaps(r.span) {
			for _, layer := range m.samples.Load(number, &m.loaded) {
				r.add(layer, m.began, nil)
			}
		}
		r.edit = m.edit
		m.mu.RUnlock()
	}
	r.Focus(r.layers)
}

func (f *segmentReader) focus(key series.Key, number uint64) *segment.Cursor {
	if f.cursor == nil {
		f.cursor = f.open().Cursor(f.readAhead)
	}
	f.cursor.Focus(key, number)
	return f.cursor
}

// add adds a layer that the deletions after the given index apply to.
func (r *reader) add(layer piece.Layer, deleted uint64, replacements []piece.Layer) {
	if len(replacements) == 0 && (len(r.matched) == 0 || r.matched[len(r.matched)-1].Index <= deleted) {
		r.layers = append(r.layers, layer)
		return
	}
	if r.masked == len(r.masks) {
		r.masks = append(r.masks, &piece.Mask{Scratch: &r.scratch})
	}
	mask := r.masks[r.masked]
	r.masked++
	mask.Layer, mask.Deleted, mask.Replacements = layer, mask.Deleted[:0], replacements
	for _, t := range r.matched {
		if t.Index > deleted {
			mask.Deleted = append(mask.Deleted, t.times)
		}
	}
	r.layers = append(r.layers, mask)
}

// rewind lets the next focus go anywhere.
func (r *reader) rewind() {
	for _, f := range r.segments {
		if f.cursor != nil {
			f.cursor.Rewind()
		}
	}
}

func tablesOf(files []*tableFile, numbers numberRange) []*tableFile {
	return where(files, func(f *tableFile) bool { return f.numbers().overlaps(numbers) })
}

// tableCursors returns cursors over the parts of the table that hold some numbers.
func tableCursors(
	files []*tableFile, fresh []*table.Fresh, numbers numberRange, selection *table.Selection,
) []table.Cursor {
	files = tablesOf(files, numbers)
	var cursors []table.Cursor
	for _, f := range files {
		cursors = append(cursors, f.open().Cursor(selection, tableReadAheadBytes/int64(len(files))))
	}
	for _, f := range fresh {
		if first, next := f.Numbers(); first < next && numbers.overlaps(numberRange{first, next - 1}) {
			cursors = append(cursors, f.Cursor(selection))
		}
	}
	return cursors
}
