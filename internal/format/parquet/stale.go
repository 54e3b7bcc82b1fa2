package parquet

import (
	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/format/zstdframe"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A staleColumn holds booleans. They are stored plain, a bit each, because fastparquet
// silently misreads run-length booleans. zstd takes out the difference.
type staleColumn struct {
	column
	bits    []byte // up to the last marker
	markers int
	code    zstdframe.Huffman
}

// mark notes the staleness markers among values, which begin at that row.
func (c *staleColumn) mark(row int, values []float64) {
	for i, v := range values {
		if at := row + i; series.IsStale(v) {
			c.bits = append(c.bits, make([]byte, at/8+1-len(c.bits))...)
			c.bits[at/8] |= 1 << (at % 8)
			c.markers++
		}
	}
}

func (c *staleColumn) end(rows int, frame *zstdframe.Writer) {
	size := (rows + 7) / 8
	c.code.Forget()
	frame.Begin(size)
	frame.AddMatched(c.bits, &c.code)
	frame.AddRepeated(0, size-len(c.bits))
	c.addPage(format.Plain, rows, size, frame.End())
	c.statistics = format.Statistics{MinValue: []byte{byte(c.markers / rows)}, MaxValue: []byte{byte(min(c.markers, 1))}}
	c.bits, c.markers = c.bits[:0], 0
}
