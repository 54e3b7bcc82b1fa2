package head

import (
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// stretchVisits bounds how long a cursor locks the order.
const stretchVisits = 4096

// A Cursor is a piece.Cursor over a head. It sees at least the samples that were
// there when it was made. The zero value is ready for Focus.
type Cursor struct {
	head   *Head
	filter selector.Filter
	sieve  sieve
	span   piece.Span

	stretch    []*Series // what passed the sieve, and the last series visited
	candidates int       // the most in a stretch
	next       int
	series     *Series
	selected   bool
	warmth     int

	encoded []byte // the picked fragment, or nil if that is in plain
	plain   chunk.Samples
	times   [maxTail]int64
	values  [maxTail]float64
}

// Cursor returns a cursor over the series that filter picks. If sampled, it may
// leave out those without the piece.SampleLabel.
func (h *Head) Cursor(filter selector.Filter, sampled bool) *Cursor {
	return &Cursor{head: h, filter: filter, sieve: newSieve(filter, sampled), span: piece.SpanOf(filter)}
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
	// Stretches start short, since many scans are closed after a few series.
	c.candidates = min(2*c.candidates+4, WarmSeries)
	visits := 0
	c.head.order.ascend(from, func(it item) bool {
		visits++
		if it.series != from && (visits == stretchVisits || c.sieve.passes(it.signature)) {
			c.stretch = append(c.stretch, it.series)
		}
		return visits < stretchVisits && len(c.stretch) < c.candidates
	})
	c.warmth += warmKeys(c.stretch)
}

// advance moves to the stretch's next selected series, or else to its last.
func (c *Cursor) advance() {
	c.series, c.selected = nil, false
	for !c.selected && c.next < len(c.stretch) {
		c.series = c.stretch[c.next]
		c.selected = c.filter.Matches(c.series.key)
		c.next++
	}
	switch {
	case c.selected || c.series == nil:
	case c.span.Behind(c.series.key):
		c.series = nil
	case c.span.Ahead(c.series.key):
		c.fetch(&Series{key: c.span.From})
		c.advance()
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
	// The tail is short and cold, so reading all of it in order beats a search.
	tail := s.tail
	if n := len(tail); n == 0 || tail[0].time < t && tail[n-1].time < t {
		return chunk.Summary{}, nil
	}
	for tail[0].time < t {
		tail = tail[1:]
	}
	for border := chunk.WindowStart(tail[0].time) + chunk.Window; tail[len(tail)-1].time >= border; {
		tail = tail[:len(tail)-1]
	}
	times, values := c.times[:len(tail)], c.values[:len(tail)]
	for i, sample := range tail {
		times[i], values[i] = sample.time, sample.value
	}
	c.encoded, c.plain = nil, chunk.Samples{Times: times, Values: values}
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
