package head

import (
	"kestrelgrid.example/sluice/internal/chunk"
	"kestrelgrid.example/sluice/internal/selector"
	"kestrelgrid.example/sluice/internal/series"
	"kestrelgrid.example/sluice/internal/store/piece"
)

// The order is locked for one stretch at a time.
const (
	stretchVisits     = 8192
	stretchCandidates = 256
)

// A Cursor is a piece.Cursor over a head. It sees at least the samples that were
// there when it was made. The zero value is ready for Focus.
type Cursor struct {
	head   *Head
	filter selector.Filter
	sieve  sieve

	stretch  []*Series // what passed the sieve, and the last series visited
	next     int
	series   *Series
	selected bool

	encoded []byte // the picked fragment, or nil if that is in plain
	plain   chunk.Samples
}

// Cursor returns a cursor over the series that filter picks.
func (h *Head) Cursor(filter selector.Filter) *Cursor {
	return &Cursor{head: h, filter: filter, sieve: newSieve(filter)}
}

// Focus puts the cursor on one series, to read its fragments.
func (c *Cursor) Focus(s *Series) { c.series = s }

// Key implements piece.Cursor.
func (c *Cursor) Key() series.Key {
	if c.series == nil {
		return nil
	}
	return c.series.key
}

// Selected implements piece.Cursor.
func (c *Cursor) Selected() bool { return c.selected }

// Seek implements piece.Cursor.
func (c *Cursor) Seek(key series.Key) error {
	c.fetch(&Series{key: key})
	c.advance()
	return nil
}

// Next implements piece.Cursor.
func (c *Cursor) Next() error {
	if c.next == len(c.stretch) {
		c.fetch(c.series)
	}
	c.advance()
	return nil
}

// fetch reads the stretch that starts at from's key, without from itself.
func (c *Cursor) fetch(from *Series) {
	c.stretch, c.next = c.stretch[:0], 0
	visits := 0
	c.head.order.ascend(from, func(it item) bool {
		visits++
		if it.series != from && (visits == stretchVisits || c.sieve.passes(it.signature)) {
			c.stretch = append(c.stretch, it.series)
		}
		return visits < stretchVisits && len(c.stretch) < stretchCandidates
	})
}

// advance moves to the stretch's next selected series, or else to its last.
func (c *Cursor) advance() {
	c.series, c.selected = nil, false
	for !c.selected && c.next < len(c.stretch) {
		c.series = c.stretch[c.next]
		c.selected = c.filter.Matches(c.series.key)
		c.next++
	}
}

// At implements piece.Cursor.
func (c *Cursor) At(t int64) (chunk.Summary, error) {
	s := c.series
	s.mu.Lock()
	defer s.mu.Unlock()
	if t <= s.foldedUntil() {
		f := &s.folded.fragments[s.folded.search(t)]
		c.encoded = f.encoded
		return f.Summary, nil
	}
	if t > s.MaxTime() {
		return chunk.Summary{}, nil
	}
	i, _ := s.searchTail(t)
	border := chunk.WindowStart(s.tail[i].time) + chunk.Window
	c.encoded = nil
	c.plain.Reset()
	for _, sample := range s.tail[i:] {
		if sample.time >= border {
			break
		}
		c.plain.Append(sample.time, sample.value)
	}
	return c.plain.Summarize(), nil
}

// AppendEncoded implements piece.Cursor.
func (c *Cursor) AppendEncoded(dst []byte, codec *piece.Codec) ([]byte, error) {
	if c.encoded == nil {
		return codec.Append(dst, c.plain), nil
	}
	return append(dst, c.encoded...), nil
}

// Samples implements piece.Cursor.
func (c *Cursor) Samples(codec *piece.Codec) (chunk.Samples, error) {
	if c.encoded == nil {
		return c.plain, nil
	}
	return codec.Decode(c.encoded)
}
