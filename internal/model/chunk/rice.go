package chunk

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"kestrelgrid.example/sluice/internal/model/vector"
)

// A Rice block spends few bits on small residuals and more on large ones, where a
// packed block spends on each what its largest needs. That suits real readings,
// which mostly creep and sometimes jump. Each group of residuals has its own number of low bits.
const (
	groupLen       = 32
	groupsPerBlock = blockLen / groupLen
	// maxLowBits keeps a residual, with its quotient of 8 bits, within 64 bits.
	maxLowBits = 56
	// flatGroup, in place of a group's low bits plus 1, says that its residuals are all 0.
	flatGroup = 0

	// Rice blocks are slower to write and to read, so they must save a tenth.
	riceMustSave = 10
)

// tryRice appends x as a Rice block, if that is enough smaller than its packed residuals.
func (w *columnWriter) tryRice(dst []byte, previous int64, x []int64, packedBytes int) (_ []byte, ok bool) {
	if !w.allowRice || len(x) < groupLen {
		return dst, false
	}
	if w.ricePause > 0 {
		w.ricePause--
		return dst, false
	}
	step := usualStep(x)
	var groups [groupsPerBlock]byte
	size, ok := w.planRice(&groups, x, step)
	if size >= packedBytes { // even noise never gains, so each such loss in a row makes the pause longer
		w.riceLosses++
		w.ricePause = 4*w.riceLosses - 1
	}
	if !ok || size > packedBytes-packedBytes/riceMustSave {
		return dst, false
	}
	w.usedRice, w.riceLosses = true, 0
	dst = appendHeader(dst, riceTag, x[0]-step-previous, step)
	return appendResiduals(dst, groups[:groupCount(x)], w.residuals[:len(x)]), true
}

func groupCount(x []int64) int { return (len(x) + groupLen - 1) / groupLen }

// group returns group number g of x.
func group(x []int64, g int) []int64 { return x[g*groupLen : min((g+1)*groupLen, len(x))] }

// usualStep returns the median of a few of x's deltas if they all go the same way, as a counter's do, or else 0.
func usualStep(x []int64) int64 {
	var deltas [5]int64
	for i := range deltas {
		at := 1 + i*(len(x)-2)/(len(deltas)-1)
		deltas[i] = x[at] - x[at-1]
		if deltas[i] == 0 || deltas[i]^deltas[0] < 0 {
			return 0
		}
	}
	slices.Sort(deltas[:])
	return deltas[len(deltas)/2]
}

// planRice fills w.residuals, chooses each group's low bits, and estimates the bytes that they take.
func (w *columnWriter) planRice(groups *[groupsPerBlock]byte, x []int64, step int64) (size int, ok bool) {
	previous, sizeBits := x[0]-step, 8*(1+groupCount(x))
	for g := range groupCount(x) {
		part := group(x, g)
		total := vector.ZigzagDeltas(w.residuals[g*groupLen:], part, previous, step)
		previous = part[len(part)-1]
		if total == 0 {
			groups[g] = flatGroup
			continue
		}
		// With this many low bits a quotient averages under 2, so a block's unary code takes 48 bytes at most.
		mean := (total + uint64(len(part))/2) / uint64(len(part))
		low := bits.Len64(mean|1) - 1
		if total >= 1<<maxLowBits {
			return 0, false
		}
		groups[g] = byte(low + 1)
		sizeBits += len(part)*(low+1) + int(total>>low)
		if low > 0 {
			sizeBits -= len(part) * 3 / 8 // quotients are rounded down
		}
	}
	return sizeBits / 8, true
}

// appendResiduals appends what follows a Rice block's header.
func appendResiduals(dst, groups []byte, residuals []int64) []byte {
	var unary unaryCode
	for g, kind := range groups {
		if kind != flatGroup {
			unary.add(group(residuals, g), uint(kind-1))
		}
	}
	dst = unary.appendTo(append(dst, groups...))
	for g, kind := range groups {
		if kind != flatGroup {
			dst = appendPacked(dst, group(residuals, g), uint(kind-1))
		}
	}
	return dst
}

// A unaryCode is the quotients of one block.
type unaryCode struct {
	words [vector.MaxUnaryBytes / 8]uint64
	bits  uint
}

func (u *unaryCode) add(residuals []int64, low uint) {
	last := u.bits - 1
	word := u.words[last/64%8]
	for _, r := range residuals {
		place := last + 1 + uint(r>>(low&63))
		if (place^last)/64 != 0 {
			word = 0
		}
		word |= 1 << (place % 64)
		last = place
		u.words[place/64%8] = word // storing every time spares the loop a branch
	}
	u.bits = last + 1
}

func (u *unaryCode) appendTo(dst []byte) []byte {
	var code [vector.MaxUnaryBytes]byte
	for i, word := range u.words {
		binary.LittleEndian.PutUint64(code[8*i:], word)
	}
	size := (u.bits + 7) / 8
	return append(append(dst, byte(size)), code[:size]...)
}

// readRice fills x from what follows a Rice block's header.
func (r *reader) readRice(x []int64, previous, step int64) {
	groups := r.bytes(uint64(groupCount(x)))
	unary := r.bytes(uint64(r.byte()))
	if len(unary) > vector.MaxUnaryBytes {
		r.fail("too much unary code")
		return
	}
	ones := r.ones.Find(unary)
	for from, to := 0, 1; from < len(groups); to++ {
		kind := groups[from]
		if to < len(groups) && groups[to] == kind { // one call takes both
			continue
		}
		part, low, packed := x[from*groupLen:min(to*groupLen, len(x))], uint(kind-1), r.src
		switch {
		case kind == flatGroup:
			vector.FillLine(part, previous, step)
		case low > maxLowBits || len(ones) <= len(part):
			r.fail("Rice group out of range")
		case r.bytes(uint64(vector.PackedBytes(len(part), low))) != nil:
			vector.UnpackRice(part, packed, low, ones, previous, step)
			ones = ones[len(part):]
		}
		previous, from = part[len(part)-1], to
	}
}
