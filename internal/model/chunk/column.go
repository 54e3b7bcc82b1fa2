package chunk

import (
	"encoding/binary"
	"slices"

	"kestrelgrid.example/sluice/internal/model/vector"
)

// A column is a sequence of integers, stored as blocks. Each block has a start,
// a step, and one of four shapes. All arithmetic wraps, so any integers fit.
//
//	run:         x[i] = start + (i+1)×step
//	line:        x[i] = start + (i+1)×step + residual[i]
//	delta, Rice: x[i] = x[i-1] + step + residual[i], where x[-1] is start
//
// A block's first byte is its tag. In a line or delta block it holds the residuals' width in bits.
const (
	runTag   = 0
	riceTag  = 65
	deltaBit = 0x80

	blockLen = vector.MaxUnpacked // integers in any block but a run, unless the column ends first
	noUnit   = 1                  // a column's first byte, unless its integers are multiples of a greater unit
	minRun   = 32                 // a shorter run saves less than its header costs
)

// A columnWriter holds the scratch space for encoding columns.
type columnWriter struct {
	residuals [blockLen]int64
	scaled    []int64

	unit int64 // of the last column

	allowRice, usedRice bool
	ricePause           int // blocks to write before Rice coding is tried again
	riceLosses          int // how often it came out no smaller, since it was last used
}

// append encodes x. Line blocks rise by slope.
func (w *columnWriter) append(dst []byte, x []int64, slope int64) []byte {
	// Runs gain nothing from a unit, so look for one only if there is more than runs.
	w.unit = noUnit
	runs, done := appendRuns(append(dst, noUnit), x, 0)
	if done == len(x) {
		return runs
	}
	if unit := commonUnit(x); unit == noUnit {
		dst = runs
	} else {
		w.unit = unit
		dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(unit)), x[0])
		w.scaled = resize(w.scaled, len(x))
		newDivisor(unit).quotients(w.scaled, x)
		x, slope = w.scaled, slope/unit
		dst, done = appendRuns(dst, x, 0)
	}
	w.ricePause, w.riceLosses = 0, 0
	for done < len(x) {
		end := min(done+blockLen, len(x))
		dst, done = appendRuns(w.appendBlock(dst, before(x, done), x[done:end], slope), x, end)
	}
	return dst
}

// before returns the integer to which the start of a block at index i is relative.
func before(x []int64, i int) int64 {
	if i == 0 {
		return 0
	}
	return x[i-1]
}

func appendHeader(dst []byte, tag byte, start, step int64) []byte {
	return binary.AppendVarint(binary.AppendVarint(append(dst, tag), start), step)
}

func appendRun(dst []byte, start, step int64, n int) []byte {
	return binary.AppendUvarint(appendHeader(dst, runTag, start, step), uint64(n))
}

// appendRuns encodes the runs that follow each other from index i on, and returns where they end.
func appendRuns(dst []byte, x []int64, i int) (_ []byte, end int) {
	for i < len(x) {
		n := runLen(x[i:])
		if n < minRun && i+n < len(x) {
			break
		}
		step := x[i+min(n-1, 1)] - x[i]
		dst = appendRun(dst, x[i]-step-before(x, i), step, n)
		i += n
	}
	return dst, i
}

// runLen returns how many integers at the start of x are evenly spaced.
func runLen(x []int64) int {
	if len(x) < 3 {
		return len(x)
	}
	step := x[1] - x[0]
	if x[2]-x[1] != step {
		return 2
	}
	return vector.FollowsLine(x, x[0]-step, step)
}

// appendBlock encodes x, which is not a run.
func (w *columnWriter) appendBlock(dst []byte, previous int64, x []int64, slope int64) []byte {
	f := bestFit(x, slope)
	if coded, ok := w.tryRice(dst, previous, x, vector.PackedBytes(len(x), f.width())); ok {
		return coded
	}
	residuals, tag := w.residuals[:len(x)], byte(f.width())
	if f.delta {
		vector.SubtractDeltas(residuals, x, f.start, f.step)
		tag |= deltaBit
	} else {
		vector.SubtractLine(residuals, x, f.start, f.step)
	}
	return appendPacked(appendHeader(dst, tag, f.start-previous, f.step), residuals, f.width())
}

func appendPacked(dst []byte, x []int64, width uint) []byte {
	at := len(dst)
	dst = resize(dst, at+vector.PackedBytes(len(x), width))
	vector.Pack(dst[at:], x, width)
	return dst
}

// readColumn fills x.
func (r *reader) readColumn(x []int64) { r.readColumnBetween(x, 0, len(x)) }

// readColumnBetween reads a column of len(x) integers, and fills x[first:last]. It may change the rest of x.
func (r *reader) readColumnBetween(x []int64, first, last int) {
	var origin, previous int64
	unit := int64(r.uvarint())
	if unit != noUnit {
		origin = r.varint()
	}
	for at := 0; at < len(x) && r.problem == ""; {
		if end := min(at+blockLen, len(x)); end <= first || at >= last {
			if passed, isLine := r.passLine(previous, end-at); isLine {
				previous, at = passed, end
				continue
			}
		}
		block := r.readBlock(x[at:], previous)
		previous, at = block[len(block)-1], at+len(block)
	}
	if unit != noUnit {
		vector.Stretch(x[first:last], origin, unit)
	}
}

// readBlock fills the start of x, and returns that part.
func (r *reader) readBlock(x []int64, previous int64) []int64 {
	tag, offset, step := r.blockHeader()
	start := previous + offset
	block, width := x[:min(blockLen, len(x))], uint(tag&^deltaBit)
	switch packed := r.src; {
	case tag == runTag:
		n := r.uvarint()
		if n == 0 || n > uint64(len(x)) {
			r.fail("run length out of range")
			break
		}
		block = x[:n]
		vector.FillLine(block, start, step)
	case tag == riceTag && r.version > 1:
		r.readRice(block, start, step)
	case width == 0 || width > 64:
		r.fail("unknown tag")
	case r.bytes(uint64(vector.PackedBytes(len(block), width))) == nil:
	case tag&deltaBit == 0:
		vector.UnpackLine(block, packed, width, start, step)
	default:
		vector.UnpackDeltas(block, packed, width, start, step)
	}
	return block
}

// resize returns s with length n, keeping its contents.
func resize[T any](s []T, n int) []T {
	if n > cap(s) {
		s = slices.Grow(s, n-len(s))
	}
	return s[:n]
}
