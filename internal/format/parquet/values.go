package parquet

import (
	"slices"

	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go/encoding/plain"
	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/format/zstdframe"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/vector"
)

// These are the rows of a page. Larger pages share their codes and matches among more rows, and smaller ones stay
// in the cache. A page of indices has exactly so many: after an odd number, DuckDB unpacks the next page bit by bit.
const indexPageRows, splitPageRows, plainPageRows = 64 << 10, 32 << 10, 16 << 10

// A valueColumn begins each row group with a dictionary, which suits gauges and
// states, and goes on with split values if they turn out not to repeat. Series
// come sorted by name, so a row group seldom mixes kinds.
type valueColumn struct {
	column
	known   dictionary
	indices []uint16  // of the page being filled, while the dictionary is in use
	pending []float64 // likewise, afterwards
	gaveUp  bool      // on the dictionary
	// pieceRows is the length of the last piece in pending.
	pieceRows int

	// thorough says that this row group tries a band.
	thorough bool
	band     band

	frame zstdframe.Writer
	// codes has one for each plane. Pages that are not split use the first.
	codes [planes]zstdframe.Huffman
	// plain, if set, compresses values in place of splitting them.
	plain      *zstd.Encoder
	compressed []byte

	seen valueStatistics
}

// add takes a piece, and the values that its integers stand for.
func (c *valueColumn) add(s *chunk.Scaled, values []float64) {
	if c.gaveUp {
		c.addPending(s, values)
	} else {
		c.addIndices(s, values)
	}
	if c.mayHoldNaN(s.Scale) {
		c.seen.countNaNs(values)
	}
}

// mayHoldNaN is about the piece that was added last.
func (c *valueColumn) mayHoldNaN(scale chunk.Scale) bool {
	return (c.seen.sawNaN || c.known.hasNaN) && scale == chunk.FloatBits
}

func (c *valueColumn) addPending(s *chunk.Scaled, values []float64) {
	c.seen.observePiece(values, s.Integers, s.Scale)
	most := splitPageRows
	if c.plain != nil {
		most = plainPageRows
	}
	if len(c.pending)+len(values) > most {
		c.endPending()
	}
	c.pending, c.pieceRows = append(c.pending, values...), len(values)
}

func (c *valueColumn) addIndices(s *chunk.Scaled, values []float64) {
	c.indices = c.known.appendIndices(c.indices, s, values)
	if c.gaveUp = !c.known.pays(int(c.rows) + len(c.indices)); c.gaveUp {
		c.endDictionary()
	} else if len(c.indices) >= indexPageRows {
		c.addIndexPage(indexPageRows)
	}
}

// addIndexPage takes the first rows of c.indices.
func (c *valueColumn) addIndexPage(rows int) {
	if c.rows == 0 {
		c.known.rank(c.indices)
	}
	if c.thorough {
		c.band.rows = append(c.band.rows, c.indices[:rows]...)
	}
	c.scratch = appendIndices(c.scratch[:0], c.indices[:rows], c.known.width())
	c.frame.Begin(len(c.scratch))
	c.frame.AddCoded(c.scratch, &c.codes[0])
	c.addPage(format.RLEDictionary, rows, len(c.scratch), c.frame.End())
	c.indices = append(c.indices[:0], c.indices[rows:]...)
}

func (c *valueColumn) endDictionary() {
	if len(c.indices) > 0 {
		c.addIndexPage(len(c.indices))
	}
	c.seen.observe(c.known.values())
	values := c.tryBand()
	c.scratch = appendPlain(c.scratch[:0], values)
	c.codes[0].Forget()
	c.setDictionary(len(c.scratch)/8, len(c.scratch), c.compressFloats(c.scratch))
	c.codes[0].Forget()
	c.known.reset()
}

// compressFloats finds values that end alike: whole numbers, decimals with the same fraction, or the same value.
func (c *valueColumn) compressFloats(page []byte) []byte {
	c.frame.Begin(len(page))
	c.frame.AddWords(page, &c.codes[0])
	return c.frame.End()
}

func (c *valueColumn) endPending() {
	switch rows := len(c.pending); {
	case rows == 0:
	case c.plain != nil:
		c.scratch = appendPlain(c.scratch[:0], c.pending)
		c.compressed = c.plain.EncodeAll(c.scratch, c.compressed[:0])
		c.addPage(format.Plain, rows, len(c.scratch), c.compressed)
	case mostlyHeld(c.pending):
		c.scratch = appendPlain(c.scratch[:0], c.pending)
		c.addPage(format.Plain, rows, len(c.scratch), c.compressFloats(c.scratch))
	default:
		c.scratch = slices.Grow(c.scratch[:0], planes*rows)[:planes*rows]
		vector.SplitBytes(c.scratch, c.pending)
		c.frame.Begin(len(c.scratch))
		addPlanes(&c.frame, c.scratch, isRepetitive(c.pending, c.pieceRows), &c.codes)
		c.addPage(format.ByteStreamSplit, rows, len(c.scratch), c.frame.End())
	}
	c.pending = c.pending[:0]
}

func (c *valueColumn) end() {
	if !c.gaveUp {
		c.endDictionary()
	}
	c.endPending()
	for i := range c.codes {
		c.codes[i].Forget()
	}
	c.statistics, c.gaveUp = c.seen.end(), false
}

func appendPlain(dst []byte, values []float64) []byte {
	start := len(dst)
	dst = slices.Grow(dst, 8*len(values))[:start+8*len(values)]
	_, err := new(plain.Encoding).EncodeDouble(dst[start:start], values) // in place, as there is room
	must(err)
	return dst
}
