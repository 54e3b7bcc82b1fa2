package parquet

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/vector"
)

// DELTA_BINARY_PACKED has blocks of differences. A block is a base, a width for each of its parts,
// and what the differences have above the base, packed. Blocks are small, so that a gap widens few.
const (
	blockDeltas = 128
	blockParts  = 4
	partDeltas  = blockDeltas / blockParts
)

// A deltaPage encodes runs of times as they come. The library's encoder wants even times
// spelled out, and pads its last block in a way that makes it some 40 bits wide.
type deltaPage struct {
	rows        int
	first, last int64
	blocks      []byte
	widest      uint
	// waiting are the differences that fill no block yet.
	waiting []int64
	// floor is the least difference of the latest uneven run.
	floor int64
	// loneWidth is not zero while the page is one run that jitters by so many bits throughout. All of that waits.
	loneWidth uint
}

func (p *deltaPage) add(s *chunk.Scaled) {
	if p.loneWidth > 0 {
		p.loneWidth = 0
		p.drain()
	}
	if p.rows == 0 {
		p.first = s.Time(0)
	} else {
		p.waiting = append(p.waiting, s.Time(0)-p.last)
	}
	p.rows, p.last = p.rows+s.Len(), s.Time(s.Len()-1)
	if s.Times == nil {
		p.addEven(s.Step, s.Len()-1)
		return
	}
	deltas := p.extend(s.Len() - 1)
	vector.SubtractDeltas(deltas, s.Times[1:], s.Times[0], 0)
	if len(deltas) >= blockDeltas {
		var width uint
		if p.floor, width = span(deltas); p.rows == s.Len() && isWideThroughout(deltas, width) {
			p.loneWidth = width
			return
		}
	}
	p.drain()
}

// span returns the least difference, and the bits that the others take above it.
func span(deltas []int64) (least int64, width uint) {
	least, most := vector.LineRange(deltas, 0, 0)
	return least, uint(bits.Len64(uint64(most - least)))
}

// isWideThroughout glances at the start, the middle and the end of at least one block of differences.
func isWideThroughout(deltas []int64, width uint) bool {
	const glance = blockDeltas / 2
	for i := range 3 {
		if _, w := span(deltas[i*(len(deltas)-glance)/2:][:glance]); w < width {
			return false
		}
	}
	return width > 0
}

// size returns the bytes of the page so far, without a last part of a block.
func (p *deltaPage) size() int {
	return len(p.blocks) + vector.PackedBytes(len(p.waiting), p.loneWidth)
}

func (p *deltaPage) addEven(step int64, count int) {
	filling := min(count, -len(p.waiting)&(blockDeltas-1))
	vector.FillLine(p.extend(filling), step, 0)
	p.drain()
	for count -= filling; count >= blockDeltas; count -= blockDeltas {
		p.blocks = append(binary.AppendVarint(p.blocks, step), 0, 0, 0, 0)
	}
	if count > 0 {
		vector.FillLine(p.extend(count), step, 0)
	}
}

// extend returns the space for more differences.
func (p *deltaPage) extend(count int) []int64 {
	at := len(p.waiting)
	p.waiting = slices.Grow(p.waiting, count)[:at+count]
	return p.waiting[at:]
}

// drain encodes the blocks that are whole.
func (p *deltaPage) drain() {
	rest := p.waiting
	for ; len(rest) >= blockDeltas; rest = rest[blockDeltas:] {
		p.addBlock(rest[:blockDeltas])
	}
	p.waiting = append(p.waiting[:0], rest...)
}

// base picks among the bases that make a block no wider the one with which its bytes are likeliest to repeat.
func (p *deltaPage) base(deltas []int64) int64 {
	least, most := vector.LineRange(deltas, 0, 0)
	switch width := bits.Len64(uint64(most - least)); {
	case least < 0 && width < 63:
		return most - (1<<width - 1) // beside a step back, even times are then all ones
	case p.floor < least && bits.Len64(uint64(most-p.floor)) == width:
		return p.floor // the same jitter then has the same bytes, in whichever block it lies
	}
	return least
}

// addBlock overwrites the differences, and the rest of their last part.
func (p *deltaPage) addBlock(deltas []int64) {
	base, filled := p.base(deltas), len(deltas)
	vector.SubtractLine(deltas, deltas, base, 0)
	deltas = append(deltas, make([]int64, -filled&(partDeltas-1))...)
	var widths [blockParts]byte
	parts := len(deltas) / partDeltas
	for i := range parts {
		widths[i] = byte(bits.Len64(vector.Spread(deltas[i*partDeltas:][:partDeltas], 0)))
	}
	p.blocks = append(binary.AppendVarint(p.blocks, base), widths[:]...)
	for from, to := 0, 1; from < parts; to++ {
		if to == parts || widths[to] != widths[from] {
			p.pack(deltas[from*partDeltas:to*partDeltas], uint(widths[from]))
			from = to
		}
	}
}

// addLonePart makes all differences the first part of one block, and returns that part's length.
// Small blocks would be no narrower, and their heads would add a twentieth.
func (p *deltaPage) addLonePart() int {
	vector.SubtractLine(p.waiting, p.waiting, p.floor, 0)
	clear(p.extend(-len(p.waiting) & (partDeltas - 1)))
	p.blocks = append(binary.AppendVarint(p.blocks, p.floor), byte(p.loneWidth), 0, 0, 0)
	p.pack(p.waiting, p.loneWidth)
	return len(p.waiting)
}

func (p *deltaPage) pack(x []int64, width uint) {
	at, size := len(p.blocks), vector.PackedBytes(len(x), width)
	p.blocks, p.widest = slices.Grow(p.blocks, size)[:at+size], max(p.widest, width)
	vector.Pack(p.blocks[at:], x, width)
}

// finish appends the page, which must have rows, and begins the next. It returns the widest part's bits too.
func (p *deltaPage) finish(dst []byte) (_ []byte, width uint) {
	perPart := partDeltas
	if p.loneWidth > 0 {
		perPart = p.addLonePart()
	} else if len(p.waiting) > 0 {
		p.addBlock(p.waiting)
	}
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(blockParts*perPart)), blockParts)
	dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(p.rows)), p.first)
	dst, width = append(dst, p.blocks...), p.widest
	*p = deltaPage{blocks: p.blocks[:0], waiting: p.waiting[:0]}
	return dst, width
}
