package store

import (
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/base/reuse"
	"kestrelgrid.example/sluice/internal/model/chunk"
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

// cursorBytes is what the cursors of one reader's segments may hold, apart from what they read ahead.
const cursorBytes = ScanBytes / 2

// A reader reads one series at a time from some segments and memtables, without the samples
// that tombstones hide. Series must come in the order of their keys, or else after a rewind.
type reader struct {
	segments   []*segmentReader
	windows    windows
	cursors    *segment.Pool
	memtables  []*memtableReader
	large      []*memtable // those that are worth warming
	tombstones *tombstoneFinder
	replacers  []*segment.Cursor // segments that take samples away, and add none

	span    piece.Range
	numbers numberRange // of all that it reads
	// skipsDeleted gives no layer, rather than an empty Mask, to a segment that has nothing left of a series.
	skipsDeleted bool
	hasDense     bool
	salvager     *salvager // nil unless it passes over damage

	series  focusedSeries
	matched []*tombstone

	// The union has the layers of the current series in one window.
	union  *piece.Union
	window int // its index, or -1
	// emptyFrom is a time from which the series has nothing more in that window.
	emptyFrom int64
	layers    []piece.Layer
	masks     []*piece.Mask // the first masked are in use
	masked    int
	scratch   *piece.MaskScratch // made with the first mask
}

// A focusedSeries is what a reader was last turned to.
type focusedSeries struct {
	key    series.Key
	number uint64
	span   piece.Range
	turn   uint64 // counts the calls of focus
}

type segmentReader struct {
	*segmentFile
	pool      *segment.Pool
	readAhead int64
	isDense   bool            // all chunks of each batch of series are read
	cursor    *segment.Cursor // nil until it is needed
	turn      uint64          // in which the cursor was focused
	replacers []piece.Layer   // some of reader.replacers
}

type memtableReader struct {
	*memtable
	loaded head.Series
	layers []piece.Layer // of loaded
}

var idleUnions reuse.Pool[piece.Union]

func newReader(segments []*segmentFile, tombstones *tombstoneFinder, readAhead int64) *reader {
	r := &reader{
		windows: newWindows(segments), window: -1,
		tombstones: tombstones, span: allTimes, numbers: noNumbers, union: idleUnions.Take(),
		cursors: segment.NewPool(max(cursorBytes-len(segments)*segment.IdleCursorBytes, cursorBytes/4)),
	}
	share := readAhead / int64(max(len(segments), 2))
	together := make([]segmentReader, len(segments))
	for i, f := range segments {
		together[i] = segmentReader{segmentFile: f, pool: r.cursors, readAhead: share}
		r.segments = append(r.segments, &together[i])
		r.numbers = r.numbers.hull(f.numbers())
	}
	return r
}

// newViewReader returns a reader of all that v holds in span.
func newViewReader(v *view, span piece.Range) *reader {
	return newReaderOf(v, v.Segments, span, 0)
}

// newReaderOf is newViewReader with segments that stand in for those of v.
func newReaderOf(v *view, segments []*segmentFile, span piece.Range, readAhead int64) *reader {
	segments = where(segments, func(f *segmentFile) bool { return f.Times.Overlaps(span) })
	tombstones := v.tombstones.pick(func(t *tombstone) bool { return t.times.Overlaps(span) })
	r := newReader(segments, tombstones, readAhead)
	r.span, r.skipsDeleted = span, true
	for m := range v.memtables {
		r.addMemtable(m, m == v.active)
	}
	return r
}

// close leaves r's memory, and so the pieces that it has returned, to other readers. It is optional.
func (r *reader) close() {
	r.cursors.Close()
	r.union.Focus(nil)
	idleUnions.Put(r.union)
	*r = reader{}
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
}

// subtractReplacers also hides what the later segments of c have replaced. A scan reads those
// segments, so it has no need of this. But a merge moves samples past them.
func (r *reader) subtractReplacers(c *contents) {
	cursors := make(map[*segmentFile]*segment.Cursor)
	for _, f := range r.segments {
		for _, later := range c.replacers(f.segmentFile) {
			if slices.ContainsFunc(r.segments, func(input *segmentReader) bool { return input.segmentFile == later }) {
				continue
			}
			if cursors[later] == nil {
				cursors[later] = r.cursors.Cursor(later.open(), 0)
				r.replacers = append(r.replacers, cursors[later])
			}
			f.replacers = append(f.replacers, cursors[later])
		}
	}
}

// focus turns to a series, in the memtables and in the segments that overlap span. It reads no file.
func (r *reader) focus(key series.Key, number uint64, span piece.Range) {
	r.series = focusedSeries{key, number, span, r.series.turn + 1}
	r.matched = r.tombstones.appendMatches(r.matched[:0], key)
	for _, c := range r.replacers {
		c.Focus(key, number)
	}
	for _, m := range r.memtables {
		m.mu.RLock()
		m.layers = nil
		if m.samples.Times.Overlaps(r.span) {
			m.layers = m.samples.Load(number, &m.loaded)
		}
		m.mu.RUnlock()
	}
	r.window, r.emptyFrom = -1, math.MaxInt64
	r.enter(span.Start)
}

// enter gives the union the layers of the window that t lies in, and returns its end.
func (r *reader) enter(t int64) (end int64) {
	index := r.windows.find(t, r.window)
	w, s := &r.windows[index], &r.series
	if index == r.window {
		return w.end
	}
	r.warmAfter(index)
	r.window, r.emptyFrom, r.layers, r.masked = index, math.MaxInt64, r.layers[:0], 0
	for _, i := range w.segments {
		f := r.segments[i]
		if !f.mayHold(s.number) || !f.Times.Overlaps(s.span) || r.skipsDeleted && r.isDeletedFrom(f) {
			continue
		}
		if f.turn != s.turn {
			f.focus(s.key, s.number)
			f.turn = s.turn
		}
		var layer piece.Layer = f.cursor
		if r.salvager != nil {
			layer = r.salvager.layer(f)
		}
		r.add(layer, f.Deleted, f.replacers)
	}
	for _, m := range r.memtables {
		for _, layer := range m.layers {
			r.add(layer, m.began, nil)
		}
	}
	r.union.Focus(r.layers)
	return w.end
}

// isDeletedFrom reports whether one deletion has taken all that f has of the current series.
// Its pages are then not read, so a deletion also ends their damage.
func (r *reader) isDeletedFrom(f *segmentReader) bool {
	return slices.ContainsFunc(r.matched, func(t *tombstone) bool {
		return t.Index > f.Deleted && t.times.Start <= f.Times.Start && f.Times.End <= t.times.End
	})
}

// Piece returns the current series' first piece from start to end.
func (r *reader) Piece(start, end int64, form piece.Form) (piece.Piece, error) {
	if start >= r.emptyFrom && r.windows[r.window].end < end {
		start = max(start, r.windows[r.window].end+1)
	}
	for {
		limit := min(r.enter(start), end)
		p, err := r.union.Piece(start, limit, form)
		if err != nil || limit == end {
			return p, err
		}
		if p.Count > 0 {
			if p.Last {
				r.emptyFrom, p.Last = p.MaxTime+1, false
			}
			return p, nil
		}
		start = limit + 1
	}
}

// PieceBesideDamage is Piece, one fragment at a time. So it fails only if the very first samples
// are lost, and not for a later chunk of the same piece.
func (r *reader) PieceBesideDamage(start, end int64, form piece.Form) (piece.Piece, error) {
	for start <= end {
		border, err := r.union.Border(start, min(r.enter(start), end))
		if err != nil {
			return piece.Piece{}, err
		}
		p, err := r.union.Piece(start, border, form)
		if p.Count > 0 || err != nil {
			p.Last = false
			return p, err
		}
		start = border + 1
	}
	return piece.Piece{}, nil
}

// Samples is Piece, decoded, for a range within one day.
func (r *reader) Samples(start, end int64) (chunk.Samples, error) {
	r.enter(start)
	return r.union.Samples(start, end)
}

// Find reports whether the current series has a sample from start to end, and returns the evidence.
func (r *reader) Find(start, end int64) (piece.Evidence, bool, error) {
	for {
		limit := min(r.enter(start), end)
		if e, found, err := r.union.Find(piece.Range{Start: start, End: limit}); found || err != nil || limit == end {
			return e, found, err
		}
		start = limit + 1
	}
}

func (f *segmentReader) mayHold(number uint64) bool { return f.numbers().has(number) }

func (f *segmentReader) focus(key series.Key, number uint64) *segment.Cursor {
	if f.cursor == nil {
		f.cursor = f.pool.Cursor(f.open(), f.readAhead)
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
		if r.scratch == nil {
			r.scratch = new(piece.MaskScratch)
		}
		r.masks = append(r.masks, &piece.Mask{Scratch: r.scratch})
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
func (r *reader) rewind() { r.cursors.Rewind() }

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
