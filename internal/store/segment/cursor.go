package segment

import (
	"bytes"
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/chunk"
	"kestrelgrid.example/sluice/internal/series"
	"kestrelgrid.example/sluice/internal/store/disk"
	"kestrelgrid.example/sluice/internal/store/piece"
	"kestrelgrid.example/sluice/internal/store/tree"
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
	chunks   chunkReader
}

// Cursor returns a cursor over the selected series, or all if selection is nil.
// It holds Info.CursorBytes, and readAhead bytes of chunks.
func (s *Segment) Cursor(selection *Selection, readAhead int64) *Cursor {
	c := &Cursor{segment: s, selection: selection, chunks: chunkReader{file: s.file, maxAhead: readAhead}}
	c.index.Reset(s.file, s.Index)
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
	return c.advance(c.index.Ordinal() + 1)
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
		if c.selected = c.selection.filter.Matches(c.key); c.selected || !c.entry.last() {
			return nil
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
	ordinal = g.first + g.selected.next(ordinal-g.first)
	return c.enter(min(ordinal, g.last), ordinal <= g.last)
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
	return c.chunks.append(dst, c.picked.block())
}

// Samples implements piece.Cursor.
func (c *Cursor) Samples(codec *piece.Codec) (s chunk.Samples, err error) {
	if codec.Buffer, err = c.chunks.append(codec.Buffer[:0], c.picked.block()); err != nil {
		return s, err
	}
	if s, err = codec.Decode(codec.Buffer); err != nil {
		return s, disk.Corrupt(c.segment.file.Path, "%v", err)
	}
	return s, nil
}

func (c *Cursor) malformed() error { return disk.Corrupt(c.segment.file.Path, "malformed index") }

// A chunkReader reads ahead for as long as reads follow one another closely.
type chunkReader struct {
	file            *disk.File
	buf             []byte
	offset          int64 // of buf
	end             int64 // of the last chunk read
	ahead, maxAhead int64
}

// nearBytes is the gap that costs about as much to read over as another system call.
const nearBytes = 8 << 10

func (r *chunkReader) append(dst []byte, b tree.Block) (_ []byte, err error) {
	at, size := b.Offset-r.offset, int64(b.Size)
	if gap := b.Offset - r.end; gap < 0 || gap > nearBytes {
		r.ahead = 0
	} else {
		r.ahead = min(r.ahead+(gap+size)/2, r.maxAhead, r.file.Size-b.Offset)
	}
	r.end = b.Offset + size
	if at < 0 || at+size > int64(len(r.buf)) {
		if r.ahead < 2*size {
			dst = slices.Grow(dst, int(size))
			data, err := b.Read(r.file, dst[len(dst):])
			return dst[:len(dst)+len(data)], err
		}
		if r.ahead > int64(cap(r.buf)) {
			r.buf = make([]byte, min(4*r.ahead, r.maxAhead))
		}
		if r.buf, err = r.file.Fetch(r.buf, b.Offset, int(r.ahead)); err != nil {
			return nil, err
		}
		r.offset, at = b.Offset, 0
	}
	data := r.buf[at : at+size]
	return append(dst, data...), b.Check(r.file, data)
}
