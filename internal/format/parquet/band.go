package parquet

import (
	"cmp"
	"slices"

	"github.com/parquet-go/parquet-go/format"
)

const (
	// bandBytes of indices share a Huffman code. That is a day of minutes.
	bandBytes = 2 * 1440
	// A dictionary with fewer values has narrow indices anyway.
	minBanded = 256
	// trialRows show whether a band saves one part in bandMustSave.
	trialRows, bandMustSave = 16 << 10, 8
)

// A band numbers a dictionary's values anew, for smaller pages in about three times the time.
//
// A series keeps to a few neighbouring values for hours, which one code for a whole row group cannot use.
// Here an index is two bytes that differ little, and both rise with the value. So a short stretch of rows has few
// distinct bytes, and a code of its own for those. See journal/the-workers-second-half.md.
type band struct {
	// rows has the dictionary's own index for each row so far.
	rows []uint16
	// values has each at its new index, and in each gap the one before.
	values        []float64
	sorted, moved []uint16 // scratch space
}

// number fills values and moved.
func (b *band) number(values []float64) {
	b.sorted, b.moved = b.sorted[:0], slices.Grow(b.moved[:0], len(values))[:len(values)]
	clear(b.moved)
	for _, index := range b.rows {
		b.moved[index] = 1
	}
	for index, used := range b.moved {
		if used == 1 {
			b.sorted = append(b.sorted, uint16(index))
		}
	}
	slices.SortFunc(b.sorted, func(i, j uint16) int { return cmp.Compare(values[i], values[j]) })
	width := max(16, (len(b.sorted)+255)/256)
	b.values = b.values[:0]
	for neighbours := range slices.Chunk(b.sorted, width) {
		high := len(b.values) / 256
		for low := range 256 {
			place := int(uint8(low - high + width/2))
			if place < len(neighbours) {
				b.moved[neighbours[place]] = uint16(len(b.values))
			}
			b.values = append(b.values, values[neighbours[min(place, len(neighbours)-1)]])
		}
	}
}

// renumber returns some rows' new indices, in the memory of dst.
func (b *band) renumber(dst, rows []uint16) []uint16 {
	dst = slices.Grow(dst[:0], len(rows))[:len(rows)]
	for i, index := range rows {
		dst[i] = b.moved[index]
	}
	return dst
}

// tryBand replaces the pages so far, which are all of indices, if a band makes them smaller. It returns their dictionary.
func (c *valueColumn) tryBand() []float64 {
	b, values := &c.band, c.known.values()
	defer func() { b.rows, c.indices = b.rows[:0], c.indices[:0] }()
	if len(b.rows) < indexPageRows || c.known.size < minBanded {
		return values
	}
	b.number(values)
	const places = 8
	tried := 0
	for i := range places {
		tried += len(c.bandPage(b.rows[i*len(b.rows)/places:][:trialRows/places]))
	}
	if size := len(c.data.stored); tried*len(b.rows)/trialRows > size-size/bandMustSave {
		return values
	}
	c.data, c.rows = pages{stored: c.data.stored[:0]}, 0
	for rows := range slices.Chunk(b.rows, indexPageRows) {
		page := c.bandPage(rows)
		c.addPage(format.RLEDictionary, len(rows), len(c.scratch), page)
	}
	return b.values
}

// bandPage returns a compressed page, and leaves its content in c.scratch.
func (c *valueColumn) bandPage(rows []uint16) []byte {
	c.indices = c.band.renumber(c.indices, rows)
	c.scratch = appendIndices(c.scratch[:0], c.indices, 16)
	c.frame.Begin(len(c.scratch))
	for stretch := range slices.Chunk(c.scratch, bandBytes) {
		c.codes[0].Forget()
		c.frame.AddCoded(stretch, &c.codes[0])
	}
	return c.frame.End()
}
