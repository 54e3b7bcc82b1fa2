package read

import (
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/base/reuse"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/budget"
	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// CursorBytes is what the cursors of one reader's segments may hold, apart from what they read ahead.
const CursorBytes = budget.ScanBytes / 2

// A Reader reads one series at a time from some segments and memtables, without the samples
// that tombstones hide. Series must come in the order of their keys, or else after a rewind.
type Reader struct {
	Segments   []*SegmentReader
	Windows    windows
	Cursors    *segment.Pool
	Memtables  []*memtableReader
	large      []*version.Memtable // those that are worth warming
	Tombstones *version.TombstoneFinder
	Replacers  []*segment.Cursor // segments that take samples away, and add none

	span    piece.Range
	Numbers version.NumberRange // of all that it reads
	// skipsDeleted gives no layer, rather than an empty Mask, to a segment that has nothing left of a series.
	skipsDeleted bool
	HasDense     bool
	Salvager     *Salvager // nil unless it passes over damage

	Series  focusedSeries
	matched []*version.Tombstone

	// The union has the layers of the current series in one window.
	Union  *piece.Union
	window int // its index, or -1
	// emptyFrom is a time from which the series has nothing more in that window.
	emptyFrom int64
	Layers    []piece.Layer
	Masks     []*piece.Mask // the first masked are in use
	Masked    int
	scratch   *piece.MaskScratch // made with the first mask
	joiner    *Joiner            // made when it is first needed
}

// A focusedSeries is what a reader was last turned to.
type focusedSeries struct {
	key    series.Key
	number uint64
	span   piece.Range
	Turn   uint64 // counts the calls of focus
}

// A SegmentReader is a Reader's place in one segment.
type SegmentReader struct {
	*version.SegmentFile
	Pool      *segment.Pool
	ReadAhead int64
	IsDense   bool            // all chunks of each batch of series are read
	Cursor    *segment.Cursor // nil until it is needed
	turn      uint64          // in which the cursor was focused
	replacers []piece.Layer   // some of reader.replacers
}

type memtableReader struct {
	*version.Memtable
	loaded head.Series
	layers []piece.Layer // of loaded
}

var idleUnions reuse.Pool[piece.Union]

// New returns a reader of some segments, which come oldest first.
func New(segments []*version.SegmentFile, tombstones *version.TombstoneFinder, readAhead int64) *Reader {
	r := &Reader{
		Windows: newWindows(segments), window: -1,
		Tombstones: tombstones, span: version.AllTimes, Numbers: version.NoNumbers, Union: idleUnions.Take(),
		Cursors: segment.NewPool(max(CursorBytes-len(segments)*segment.IdleCursorBytes, CursorBytes/4)),
	}
	share := readAhead / int64(max(len(segments), 2))
	together := make([]SegmentReader, len(segments))
	for i, f := range segments {
		together[i] = SegmentReader{SegmentFile: f, Pool: r.Cursors, ReadAhead: share}
		r.Segments = append(r.Segments, &together[i])
		r.Numbers = r.Numbers.Hull(f.NumberRange())
	}
	return r
}

// OfView returns a reader of all that v holds in span.
func OfView(v *version.View, span piece.Range) *Reader {
	return OfViewWith(v, v.Segments, span, 0)
}

// OfViewWith is OfView with segments that stand in for those of v.
func OfViewWith(v *version.View, segments []*version.SegmentFile, span piece.Range, readAhead int64) *Reader {
	segments = version.Where(segments, func(f *version.SegmentFile) bool { return f.Times.Overlaps(span) })
	tombstones := v.Deletions.Pick(func(t *version.Tombstone) bool { return t.Times.Overlaps(span) })
	r := New(segments, tombstones, readAhead)
	r.span, r.skipsDeleted = span, true
	for m := range v.Memtables {
		r.AddMemtable(m, m == v.Active)
	}
	return r
}

// Close leaves r's memory, and so the pieces that it has returned, to other readers. It is optional.
func (r *Reader) Close() {
	r.Cursors.Close()
	r.Union.Focus(nil)
	idleUnions.Put(r.Union)
	if r.joiner != nil {
		r.joiner.close()
	}
	*r = Reader{}
}

// AddMemtable adds one that is newer than all that r has.
func (r *Reader) AddMemtable(m *version.Memtable, active bool) {
	e := m.Extent()
	overlaps := e.Times.Overlaps(r.span)
	if overlaps {
		r.Numbers = r.Numbers.Hull(e.Numbers)
	}
	if overlaps && e.Series >= warmFrom {
		r.large = append(r.large, m)
	}
	// A replacement may yet bring samples in the span to the active memtable.
	if overlaps || active {
		r.Memtables = append(r.Memtables, &memtableReader{Memtable: m})
	}
}

// subtractReplacers also hides what the later segments of c have replaced. A scan reads those
// segments, so it has no need of this. But a merge moves samples past them.
func (r *Reader) subtractReplacers(c *version.Contents) {
	cursors := make(map[*version.SegmentFile]*segment.Cursor)
	for _, f := range r.Segments {
		for _, later := range c.Replacers(f.SegmentFile) {
			if slices.ContainsFunc(r.Segments, func(input *SegmentReader) bool { return input.SegmentFile == later }) {
				continue
			}
			if cursors[later] == nil {
				cursors[later] = r.Cursors.Cursor(later.Open(), 0)
				r.Replacers = append(r.Replacers, cursors[later])
			}
			f.replacers = append(f.replacers, cursors[later])
		}
	}
}

// Focus turns to a series, in the memtables and in the segments that overlap span. It reads no file.
func (r *Reader) Focus(key series.Key, number uint64, span piece.Range) {
	r.Series = focusedSeries{key, number, span, r.Series.Turn + 1}
	r.matched = r.Tombstones.AppendMatches(r.matched[:0], key)
	for _, c := range r.Replacers {
		c.Focus(key, number)
	}
	for _, m := range r.Memtables {
		m.load(number, r.span)
	}
	r.window, r.emptyFrom = -1, math.MaxInt64
	r.enter(span.Start)
}

// load sets and returns the layers of a series, unless the memtable has nothing in span.
func (m *memtableReader) load(number uint64, span piece.Range) []piece.Layer {
	m.Mu.RLock()
	m.layers = nil
	if m.Samples.Times.Overlaps(span) {
		m.layers = m.Samples.Load(number, &m.loaded)
	}
	m.Mu.RUnlock()
	return m.layers
}

// enter gives the union the layers of the window that t lies in, and returns its end.
func (r *Reader) enter(t int64) (end int64) {
	index := r.Windows.find(t, r.window)
	w, s := &r.Windows[index], &r.Series
	if index == r.window {
		return w.end
	}
	r.warmAfter(index)
	r.window, r.emptyFrom, r.Layers, r.Masked = index, math.MaxInt64, r.Layers[:0], 0
	for _, i := range w.segments {
		f := r.Segments[i]
		if !f.mayHold(s.number) || !f.Times.Overlaps(s.span) || r.skipsDeleted && r.isDeletedFrom(f) {
			continue
		}
		if f.turn != s.Turn {
			f.Focus(s.key, s.number)
			f.turn = s.Turn
		}
		var layer piece.Layer = f.Cursor
		if r.Salvager != nil {
			layer = r.Salvager.layer(f)
		}
		r.add(layer, f.Deleted, f.replacers)
	}
	for _, m := range r.Memtables {
		for _, layer := range m.layers {
			r.add(layer, m.Began, nil)
		}
	}
	r.Union.Focus(r.Layers)
	return w.end
}

// isDeletedFrom reports whether one deletion has taken all that f has of the current series.
// Its pages are then not read, so a deletion also ends their damage.
func (r *Reader) isDeletedFrom(f *SegmentReader) bool {
	return slices.ContainsFunc(r.matched, func(t *version.Tombstone) bool {
		return t.Index > f.Deleted && t.Times.Start <= f.Times.Start && f.Times.End <= t.Times.End
	})
}

// Piece returns the current series' first piece from start to end.
func (r *Reader) Piece(start, end int64, form piece.Form) (piece.Piece, error) {
	if start >= r.emptyFrom && r.Windows[r.window].end < end {
		start = max(start, r.Windows[r.window].end+1)
	}
	for {
		limit := min(r.enter(start), end)
		p, err := r.Union.Piece(start, limit, form)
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
func (r *Reader) PieceBesideDamage(start, end int64, form piece.Form) (piece.Piece, error) {
	for start <= end {
		border, err := r.Union.Border(start, min(r.enter(start), end))
		if err != nil {
			return piece.Piece{}, err
		}
		p, err := r.Union.Piece(start, border, form)
		if p.Count > 0 || err != nil {
			p.Last = false
			return p, err
		}
		start = border + 1
	}
	return piece.Piece{}, nil
}

// Samples is Piece, decoded, for a range within one day.
func (r *Reader) Samples(start, end int64) (chunk.Samples, error) {
	r.enter(start)
	return r.Union.Samples(start, end)
}

// Find reports whether the current series has a sample from start to end, and returns the evidence.
func (r *Reader) Find(start, end int64) (piece.Evidence, bool, error) {
	for {
		limit := min(r.enter(start), end)
		if e, found, err := r.Union.Find(piece.Range{Start: start, End: limit}); found || err != nil || limit == end {
			return e, found, err
		}
		start = limit + 1
	}
}

func (f *SegmentReader) mayHold(number uint64) bool { return f.NumberRange().Has(number) }

// Focus turns the segment's cursor to a series, and returns the cursor.
func (f *SegmentReader) Focus(key series.Key, number uint64) *segment.Cursor {
	f.cursor().Focus(key, number)
	return f.Cursor
}

func (f *SegmentReader) cursor() *segment.Cursor {
	if f.Cursor == nil {
		f.Cursor = f.Pool.Cursor(f.Open(), f.ReadAhead)
	}
	return f.Cursor
}

// add adds a layer that the deletions after the given index apply to.
func (r *Reader) add(layer piece.Layer, deleted uint64, replacements []piece.Layer) {
	if len(replacements) == 0 && (len(r.matched) == 0 || r.matched[len(r.matched)-1].Index <= deleted) {
		r.Layers = append(r.Layers, layer)
		return
	}
	if r.Masked == len(r.Masks) {
		if r.scratch == nil {
			r.scratch = new(piece.MaskScratch)
		}
		r.Masks = append(r.Masks, &piece.Mask{Scratch: r.scratch})
	}
	mask := r.Masks[r.Masked]
	r.Masked++
	mask.Layer, mask.Deleted, mask.Replacements = layer, mask.Deleted[:0], replacements
	for _, t := range r.matched {
		if t.Index > deleted {
			mask.Deleted = append(mask.Deleted, t.Times)
		}
	}
	r.Layers = append(r.Layers, mask)
}

// Rewind lets the next focus go anywhere.
func (r *Reader) Rewind() { r.Cursors.Rewind() }

// TablesOf returns the tables that hold any of some numbers.
func TablesOf(files []*version.TableFile, numbers version.NumberRange) []*version.TableFile {
	return version.Where(files, func(f *version.TableFile) bool { return f.NumberRange().Overlaps(numbers) })
}

// TableCursors returns cursors over the parts of the table that hold some numbers.
func TableCursors(
	files []*version.TableFile, fresh []*table.Fresh, numbers version.NumberRange, selection *table.Selection,
) []table.Cursor {
	files = TablesOf(files, numbers)
	var cursors []table.Cursor
	for _, f := range files {
		cursors = append(cursors, f.Open().Cursor(selection, version.TableReadAheadBytes/int64(len(files))))
	}
	for _, f := range fresh {
		if first, next := f.Numbers(); first < next && numbers.Overlaps(version.NumberRange{First: first, Last: next - 1}) {
			cursors = append(cursors, f.Cursor(selection))
		}
	}
	return cursors
}

// ForMerge returns a reader of some segments, without the samples that have been deleted or replaced.
func ForMerge(c *version.Contents, r version.Removals, inputs []*version.SegmentFile) *Reader {
	inOrder := version.Where(c.Segments, func(f *version.SegmentFile) bool { return slices.Contains(inputs, f) })
	tombstones := r.Tombstones.Pick(func(t *version.Tombstone) bool {
		return t.Index <= r.Index && slices.ContainsFunc(inputs, t.Hides)
	})
	reader := New(inOrder, tombstones, version.ReadAheadBytes)
	reader.subtractReplacers(c)
	return reader
}
