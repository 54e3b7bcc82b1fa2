package parquet

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/vector"
)

// longRun is the number of timestamps that are worth a page of their own.
const longRun = 256

// A timeColumn holds differences between timestamps. A long run gets its own
// page: the step back in time to the next series would widen 128 differences.
// Short runs share a page, and Snappy finds that they repeat each other.
type timeColumn struct {
	column
	pending []int64
	bounds  bounds[int64]
	deltas  deltaEncoder
}

func (c *timeColumn) add(s *chunk.Scaled) {
	c.bounds.add(s.Time(0))
	c.bounds.add(s.Time(s.Len() - 1))
	if s.Len() < longRun {
		c.addShort(s)
		return
	}
	c.endPage()
	if s.Times == nil {
		c.scratch = appendEvenDeltas(c.scratch[:0], s.First, s.Step, s.Len())
	} else {
		c.scratch = c.deltas.append(c.scratch[:0], s.Times)
	}
	c.addPage(format.DeltaBinaryPacked, s.Len(), c.scratch)
}

func (c *timeColumn) addShort(s *chunk.Scaled) {
	at := len(c.pending)
	c.pending = slices.Grow(c.pending, s.Len())[:at+s.Len()]
	if s.Times == nil {
		vector.FillLine(c.pending[at:], s.First-s.Step, s.Step)
	} else {
		copy(c.pending[at:], s.Times)
	}
	if len(c.pending) >= pageSamples {
		c.endPage()
	}
}

func (c *timeColumn) endPage() {
	if len(c.pending) > 0 {
		c.scratch = c.deltas.append(c.scratch[:0], c.pending)
		c.compressPage(format.DeltaBinaryPacked, len(c.pending), c.scratch)
		c.pending = c.pending[:0]
	}
}

func (c *timeColumn) end() {
	c.endPage()
	c.statistics, c.bounds = c.bounds.statistics(plainInt), bounds[int64]{}
}

// DELTA_BINARY_PACKED has blocks of differences. A block is its least difference, a
// width for each of its parts, and the parts, packed. Every block but an even
// column's is small, so that a gap widens few differences.
const (
	blockDeltas, evenBlockDeltas = 128, 2048
	blockParts                   = 4
	partDeltas                   = blockDeltas / blockParts
)

func appendDeltaHeader(dst []byte, block, count int, first int64) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(block)), blockParts)
	return binary.AppendVarint(binary.AppendUvarint(dst, uint64(count)), first)
}

// appendEvenDeltas appends count integers that lie a step apart, as DELTA_BINARY_PACKED.
func appendEvenDeltas(dst []byte, first, step int64, count int) []byte {
	dst = appendDeltaHeader(dst, evenBlockDeltas, count, first)
	for left := count - 1; left > 0; left -= evenBlockDeltas {
		dst = append(binary.AppendVarint(dst, step), make([]byte, blockParts)...)
	}
	return dst
}

// A deltaEncoder holds the scratch space for DELTA_BINARY_PACKED. The library's encoder is
// slower, and pads its last block in a way that makes it some 40 bits wide.
type deltaEncoder struct{ block [blockDeltas]int64 }

// append appends integers, of which there must be some.
func (e *deltaEncoder) append(dst []byte, x []int64) []byte {
	dst = appendDeltaHeader(dst, blockDeltas, len(x), x[0])
	for i := 1; i < len(x); i += blockDeltas {
		dst = e.appendBlock(dst, x[i-1], x[i:min(i+blockDeltas, len(x))])
	}
	return dst
}

func (e *deltaEncoder) appendBlock(dst []byte, previous int64, x []int64) []byte {
	least, _ := vector.DeltaRange(x, previous, 0)
	vector.SubtractDeltas(e.block[:len(x)], x, previous, least)
	clear(e.block[len(x):])
	dst = binary.AppendVarint(dst, least)
	widths := len(dst)
	dst = append(dst, make([]byte, blockParts)...)
	for i := 0; i < len(x); i += partDeltas {
		part := e.block[i : i+partDeltas]
		low, high := vector.LineRange(part, 0, 0)
		width, at := uint(bits.Len64(uint64(low|high))), len(dst) // a negative one has wrapped around
		dst[widths+i/partDeltas] = byte(width)
		size := vector.PackedBytes(partDeltas, width)
		dst = slices.Grow(dst, size)[:at+size]
		vector.Pack(dst[at:], part, width)
	}
	return dst
}
