package head

import (
	"encoding/binary"
	"math"
	"math/bits"

	"kestrelgrid.example/sluice/internal/base/varint"
	"kestrelgrid.example/sluice/internal/storage/store/value"
)

// A line is some neighbouring samples of a series, in one cache line. It has all that adding the next one needs.
//
// Its values are integers with the same places. The newest sample is there in full, and each other
// is a cell, which says how the sample after it differs: in time, beyond the step, and in value.
// Both are zigzagged, and as wide as the line's largest needs. So a line holds 19 readings
// of a meter that change by up to 32,767 of their last digit, 13 with jitter, or 5 full floats.
type line struct {
	// data is the cells, and then the newest time. A cell is written and read as whole words, which may reach into that.
	data     [cellsBytes + 8]byte
	previous uint32 // the line with the samples before these
	integer  int64  // the newest value
	step     int32
	widths   widths
	places   value.Places
	cells    uint8
	before   uint8 // the samples in previous lines
}

const (
	cellsBytes     = 36
	maxLineSamples = cellsBytes + 1
)

// widths has the bytes of a cell's time in its upper half, and those of its value in the lower.
type widths uint8

// widthsFor returns the least that hold these parts of a cell.
func widthsFor(time, change uint64) widths {
	return widths((bits.Len64(time)+7)/8<<4 | (bits.Len64(change)+7)/8)
}

func (w widths) time() uint  { return uint(w >> 4) }
func (w widths) value() uint { return uint(w & 15) }
func (w widths) cell() uint  { return w.time() + w.value() }

// holds reports whether a line has room for so many cells.
func (w widths) holds(cells uint) bool { return cells*max(w.cell(), 1) <= cellsBytes }

// largest is the largest number of each width.
var largest = [16]uint64{0, 1<<8 - 1, 1<<16 - 1, 1<<24 - 1, 1<<32 - 1, 1<<40 - 1, 1<<48 - 1, 1<<56 - 1, 1<<64 - 1}

var le = binary.LittleEndian

func (l *line) time() int64     { return int64(le.Uint64(l.data[cellsBytes:])) }
func (l *line) setTime(t int64) { le.PutUint64(l.data[cellsBytes:], uint64(t)) }
func (l *line) len() int        { return int(l.cells) + 1 }

// tailLen counts the samples of l and of the lines before it.
func (l *line) tailLen() int { return int(l.before) + l.len() }

// push adds a later sample, if its cell fits as the line is.
func (l *line) push(t, integer int64) bool {
	time, change := varint.Zigzag(t-l.time()-int64(l.step)), varint.Zigzag(integer-l.integer)
	w := l.widths
	if time > largest[w.time()] || change > largest[w.value()] || !w.holds(uint(l.cells)+1) {
		return false
	}
	at := uint(l.cells) * w.cell()
	le.PutUint64(l.data[at:at+8], time)
	at += w.time()
	le.PutUint64(l.data[at:at+8], change)
	l.setTime(t)
	l.integer = integer
	l.cells++
	return true
}

// unpack writes the line's samples to the front of times and integers.
func (l *line) unpack(times, integers []int64) {
	times, integers = times[:l.len()], integers[:l.len()]
	t, integer, step, w := l.time(), l.integer, int64(l.step), l.widths
	timeMask, valueMask := largest[w.time()], largest[w.value()]
	at := uint(l.cells) * w.cell()
	for i := len(times) - 1; i > 0; i-- {
		times[i], integers[i] = t, integer
		at -= w.value()
		integer -= varint.Unzigzag(le.Uint64(l.data[at:at+8]) & valueMask)
		at -= w.time()
		t -= step + varint.Unzigzag(le.Uint64(l.data[at:at+8])&timeMask)
	}
	times[0], integers[0] = t, integer
}

// repack adds a later sample by giving the line another step, wider cells or more places, if it then has room.
func (l *line) repack(t int64, v value.Scaled) bool {
	if !l.widths.holds(uint(l.cells) + 1) {
		return false
	}
	var timeRoom, integerRoom [maxLineSamples]int64
	n := l.len()
	times, integers := timeRoom[:n+1], integerRoom[:n+1]
	l.unpack(times, integers)
	places := value.Unite(integers[:n], l.places, v)
	times[n] = t
	integers[n], _ = v.With(places)

	least, most, changes := int64(math.MaxInt64), int64(0), uint64(0)
	for i := range n {
		least, most = min(least, times[i+1]-times[i]), max(most, times[i+1]-times[i])
		changes |= varint.Zigzag(integers[i+1] - integers[i])
	}
	step := min((least+most+1)/2, math.MaxInt32)
	w := widthsFor(varint.Zigzag(least-step)|varint.Zigzag(most-step), changes)
	if !w.holds(uint(n)) {
		return false
	}
	l.integer, l.step, l.widths, l.places, l.cells = integers[0], int32(step), w, places, 0
	l.setTime(times[0])
	for i := 1; i <= n; i++ {
		l.push(times[i], integers[i])
	}
	return true
}

// start makes l the line of one sample.
func (l *line) start(t int64, v value.Scaled) {
	*l = line{integer: v.Integer, places: v.Places}
	l.setTime(t)
}

// follow puts l, which has just been started, after another line.
// It takes over what is likely to suit the series again, so that few lines are repacked.
func (l *line) follow(previous *line, ref uint32) {
	l.previous, l.before = ref, uint8(previous.tailLen())
	if integer, ok := (value.Scaled{Integer: l.integer, Places: l.places}).WithDecimals(previous.places); ok {
		l.integer, l.places = integer, previous.places
	}
	const jitterBytes = 2 // more is a gap
	if l.places == previous.places && previous.widths.time() <= jitterBytes {
		l.step, l.widths = previous.step, previous.widths
	}
}
