package segment

import (
	"bytes"
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// A Cursor is a piece.Cursor over a segment.
type Cursor struct {
	segment   *Segment
	selection *Selection
	tested    int
	group     *group
	index     tree.Cursor

	key      series.Key // nil at the end; a prefix of buf
	buf      []byte
	selected bool
	entry    entry
	from     int64 // no earlier entry of the series ends at or after this time
	picked   *fragment
	chunks   tree.Reader

	readFrom, readTo int64 // the times of the chunks read so far
	prefetched       int64 // the last ordinal that prefetch has dealt with
}

// Cursor returns a cursor over the selected series, or all if selection is nil.
// It holds Info.CursorBytes, and readAhead bytes of the index and the chunks.
func (s *Segment) Cursor(selection *Selection, readAhead int64) *Cursor {
	c := &Cursor{segment: s, selection: selection, readFrom: math.MaxInt64, readTo: math.MinInt64}
	c.chunks = tree.NewReader(s.file, s.bulk, readAhead*3/4)
	c.index.Reset(s.file, s.Index, readAhead/4)
	return c
}

// Key implements piece.Cursor.
func (c *Cursor) Key() series.Key { return c.key }

// Selected implements piece.Cursor.
func (c *Cursor) Selected() bool { return c.selected }

// Seek implements piece.Cursor.
func (c *Cursor) Seek(key series.Key) error {
	if err := c.index.Seek(key); err != nil {
		return err
	}
	return c.advance(c.index.Ordinal())
}

// Find moves to the series, and reports whether the segment holds it.
func (c *Cursor) Find(key series.Key) (bool, error) {
	err := c.Seek(key)
	return err == nil && bytes.Equal(c.key, key), err
}

// Next implements piece.Cursor.
func (c *Cursor) Next() error {
	if !c.entry.last() {
		if err := c.seekEntry(math.MaxInt64); err != nil {
			return err
		}
	}
	next := c.index.Ordinal() + 1
	if next > c.prefetched && (c.index.Cold() || c.chunks.Cold()) {
		if err := c.prefetch(next); err != nil {
			return err
		}
	}
	return c.advance(next)
}

// directTests is how many keys a new cursor tests itself before it turns to the
// postings. A scan for a slow reader is often closed before that would pay.
const directTests = 128

// advance moves to the first selected series from ordinal on, or else to the last of its group.
func (c *Cursor) advance(ordinal int64) error {
	for ; ordinal < c.segment.Index.Entries; ordinal++ {
		if c.selection == nil {
			return c.enter(ordinal, true)
		}
		if c.tested >= directTests {
			return c.advanceInGroup(ordinal)
		}
		if err := c.enter(ordinal, true); err != nil {
			return err
		}
		c.tested++
		if c.selected = c.selection.filter.Matches(c.key); c.selected {
			return nil
		}
		if left, err := c.keepToSpan(); left || !c.entry.last() {
			return err
		}
	}
	c.key = nil
	return nil
}

func (c *Cursor) advanceInGroup(ordinal int64) error {
	if c.group == nil {
		c.group = &group{last: -1}
	}
	g := c.group
	if ordinal < g.first || ordinal > g.last {
		if err := c.selection.evaluate(c.segment, ordinal, g); err != nil {
			return err
		}
	}
	ordinal = g.next(ordinal)
	err := c.enter(min(ordinal, g.last), ordinal <= g.last)
	if err == nil && !c.selected {
		_, err = c.keepToSpan()
	}
	return err
}

// keepToSpan leaves an unselected series for the selection's span, or for the end if that is behind.
func (c *Cursor) keepToSpan() (left bool, err error) {
	span, ordinal := c.selection.span, c.index.Ordinal()
	if span.Behind(c.key) {
		c.key = nil
		return true, nil
	}
	if !span.Ahead(c.key) {
		return false, nil
	}
	if err := c.index.Seek(span.From); err != nil {
		return true, err
	}
	if c.index.Ordinal() <= ordinal {
		return true, c.malformed()
	}
	return true, c.advance(c.index.Ordinal())
}

func (c *Cursor) enter(ordinal int64, selected bool) error {
	if err := c.load(c.index.Goto(ordinal)); err != nil {
		return err
	}
	c.buf = c.index.AppendKey(c.buf[:0])
	n := len(c.buf) - timeSuffixBytes
	if c.entry.last() {
		n = len(c.buf) - len(lastSuffix)
	}
	if n <= 0 {
		return c.malformed()
	}
	// Exclusion clears only the bit of a series' first entry.
	c.key, c.selected, c.from = c.buf[:n], selected && c.entry.first(), math.MinInt64
	return nil
}

// seekEntry moves to the series' entry for time t.
func (c *Cursor) seekEntry(t int64) error {
	ordinal := c.index.Ordinal()
	c.buf, c.from = appendTime(append(c.buf[:len(c.key)], 0), min(t, series.MaxTime+1)), t
	if err := c.load(c.index.Seek(c.buf)); err != nil {
		return err
	}
	if t > series.MaxTime && (c.index.Ordinal() < ordinal || !c.entry.last()) {
		return c.malformed()
	}
	return nil
}

// load takes the outcome of a move of the index, and reads the entry there.
func (c *Cursor) load(moved error) error {
	if moved != nil {
		return moved
	}
	if c.entry = c.index.Value(); !c.index.Valid() || !c.entry.wellFormed() {
		return c.malformed()
	}
	return nil
}

// At implements piece.Cursor.
func (c *Cursor) At(t int64) (chunk.Summary, error) {
	i := c.entry.search(t)
	if i == 0 && t < c.from || i == c.entry.len() && !c.entry.last() {
		if err := c.seekEntry(t); err != nil {
			return chunk.Summary{}, err
		}
		i = c.entry.search(t)
	}
	if i == c.entry.len() {
		return chunk.Summary{}, nil
	}
	c.picked = c.entry.fragment(i)
	return c.picked.summary(), nil
}

// AppendEncoded implements piece.Cursor.
func (c *Cursor) AppendEncoded(dst []byte, _ *piece.Codec) ([]byte, error) {
	block, summary := c.picked.block(), c.picked.summary()
	c.readFrom, c.readTo = min(c.readFrom, summary.MinTime), max(c.readTo, summary.MaxTime)
	dst = slices.Grow(dst, int(block.Size))
	data, err := c.chunks.Read(block, dst[len(dst):])
	return dst[:len(dst)+len(data)], err
}

// Samples implements piece.Cursor.
func (c *Cursor) Samples(codec *piece.Codec) (s chunk.Samples, err error) {
	if codec.Buffer, err = c.AppendEncoded(codec.Buffer[:0], codec); err != nil {
		return s, err
	}
	if s, err = codec.Decode(codec.Buffer); err != nil {
		return s, disk.Corrupt(c.segment.file.Path, "%v", err)
	}
	return s, nil
}

func (c *Cursor) malformed() error { return disk.Corrupt(c.segment.file.Path, "malformed index") }
