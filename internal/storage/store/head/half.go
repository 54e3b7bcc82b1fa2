package head

import (
	"math"
	"unsafe"
)

// A half holds the first samples of a tail in half the memory of a line.
//
// Every active series gets a tail within a minute of a seal, while the sealed memtable is still in memory. And a
// memtable that cannot hold a tail for each series is sealed with one sample of each. So the size of the shortest
// tail decides both how long writes wait for a seal, and how little memory a node can bear.
//
// A half is only a way to store a line. It is expanded into one for each use, and a tail that outgrows it moves to one.
// Two halves share the place of a line, which is freed with the second. So they never take more than lines would.
type half struct {
	integer int64
	time    int32 // since the arena's epoch
	step    int32
	data    [halfCellsBytes]byte
	shape   // of a free half, the cells are freeHalf
}

const (
	halfCellsBytes = 13
	freeHalf       = math.MaxUint8

	// A reference to a half has halfBit, then the reference of the line whose place it shares, and then its side.
	halfBit = 1 << 31
)

func isHalf(ref uint32) bool { return ref&halfBit != 0 }

// placeOf returns the reference of the line in whose place a line or a half lies.
func placeOf(ref uint32) uint32 {
	if isHalf(ref) {
		return ref &^ halfBit >> 1
	}
	return ref
}

func (a *arena) half(ref uint32) *half {
	return &(*[2]half)(unsafe.Pointer(a.at(ref &^ halfBit >> 1)))[ref&1]
}

func (a *arena) allocateHalf() uint32 {
	if a.stock != nil {
		return pop(&a.stock.halves)
	}
	if ref := a.nextHalf; ref != 0 {
		a.nextHalf = 0
		return ref
	}
	ref := a.allocate()<<1 | halfBit
	a.nextHalf = ref | 1
	*a.at(placeOf(ref)) = line{} // so that neither half is free
	return ref
}

func (a *arena) releaseHalf(ref uint32) {
	if a.half(ref).cells = freeHalf; a.half(ref^1).cells == freeHalf {
		a.release(placeOf(ref))
	}
}

// view returns the line for a reference. If that is of a half, it is a copy in space.
func (a *arena) view(ref uint32, space *line) *line {
	if !isHalf(ref) {
		return a.at(ref)
	}
	h := a.half(ref)
	*(*[halfCellsBytes]byte)(space.data[:]) = h.data
	space.setTime(a.epoch + int64(h.time))
	space.integer, space.step, space.shape, space.previous, space.before = h.integer, h.step, h.shape, 0, 0
	return space
}

// fitsHalf reports whether l, which must be the only line of its tail, can be stored as a half.
func (a *arena) fitsHalf(l *line) bool {
	since := l.time() - a.epoch
	return uint(l.cells)*l.widths.cell() <= 8*halfCellsBytes && since == int64(int32(since))
}

// setHalf stores a line that fits.
func (a *arena) setHalf(ref uint32, l *line) {
	h := a.half(ref)
	h.integer, h.time, h.step, h.shape = l.integer, int32(l.time()-a.epoch), l.step, l.shape
	h.data = [halfCellsBytes]byte(l.data[:])
}

// keep stores the only line of a tail that is empty, or lies in a half. It uses a half if that is enough.
func (a *arena) keep(tail *uint32, l *line) {
	if a.last == 0 {
		a.epoch = l.time()
	}
	if !a.fitsHalf(l) {
		a.moveToLine(tail, l)
		return
	}
	if *tail == 0 {
		*tail = a.allocateHalf()
	}
	a.setHalf(*tail, l)
}

// moveToLine is keep without the use of a half.
func (a *arena) moveToLine(tail *uint32, l *line) {
	if *tail != 0 {
		a.release(*tail)
	}
	*tail = a.allocate()
	*a.at(*tail) = *l
}
