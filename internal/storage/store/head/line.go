package head

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"kestrelgrid.example/sluice/internal/base/varint"
	"kestrelgrid.example/sluice/internal/storage/store/value"
)

// A line is some neighbouring samples of a series, in one cache line. It has all that adding the next one needs.
//
// Its values are integers with the same places. The newest sample is there in full, and each other
// is a cell, which says how the sample after it differs: in time, beyond the step, and in value.
// Both are zigzagged, and as wide as the line's largest needs. So a line holds 33 readings
// of a meter that change by up to 255 of their last digit, 17 with a jitter of 100 ms, or 5 or 6 full floats.
type line struct {
	// data is the cells, and then the newest time. A cell is written and read as whole words, which may reach into that.
	data     [cellsBytes + 8]byte
	previous uint32 // the line with the samples before these
	integer  int64  // the newest value
	step     int32
	shape
	before uint8 // the samples in previous lines
}

// A shape says how to read a line's cells.
type shape struct {
	widths widths
	places value.Places
	cells  uint8
}

const (
	cellsBytes     = 36
	maxLineSamples = 48
)

// widths has the code for the bits of a cell's time in its upper half, and that for its value in the lower.
type widths uint8

// codeBits has the bits that each code stands for.
var codeBits = [16]uint8{0, 2, 4, 6, 7, 8, 9, 10, 12, 14, 16, 20, 24, 32, 56, 64}

// largest is the largest number of each code, and codes has the least code for each count of bits.
var largest, codes = func() (largest [16]uint64, codes [65]widths) {
	for code, width := range slices.Backward(codeBits[:]) {
		largest[code] = 1<<width - 1
		for i := range width + 1 {
			codes[i] = widths(code)
		}
	}
	return largest, codes
}()

// widthsFor returns the least that hold these parts of a cell.
func widthsFor(time, change uint64) widths {
	return codes[bits.Len64(time)]<<4 | codes[bits.Len64(change)]
}

func (w widths) time() uint  { return uint(codeBits[w>>4]) }
func (w widths) value() uint { return uint(codeBits[w&15]) }
func (w widths) cell() uint  { return w.time() + w.value() }

// holds reports whether a line has room for so many cells.
func (w widths) holds(cells uint) bool {
	return cells*w.cell() <= 8*cellsBytes && cells < maxLineSamples
}

// put writes a number of so many bits at a bit's offset. It overwrites up to eight bytes after it.
func (l *line) put(at, width uint, number uint64) {
	word, shift := l.data[at/8:at/8+8], at%8
	le.PutUint64(word, uint64(word[0])&(1<<shift-1)|number<<shift)
	if shift+width > 64 {
		l.data[at/8+8] = byte(number >> (64 - shift))
	}
}

// get returns a number of so many bits from a bit's offset, and whatever follows in its upper bits.
func (l *line) get(at, width uint) uint64 {
	number := le.Uint64(l.data[at/8:at/8+8]) >> (at % 8)
	if at%8+width > 64 {
		number |= uint64(l.data[at/8+8]) << (64 - at%8)
	}
	return number
}

var le = binary.LittleEndian

func (l *line) time() int64     { return int64(le.Uint64(l.data[cellsBytes:])) }
func (l *line) setTime(t int64) { le.PutUint64(l.data[cellsBytes:], uint64(t)) }
func (l *line) len() int        { return int(l.cells) + 1 }

// tailLen counts the samples of l and of the lines before it.
func (l *line) tailLen() int { return int(l.before) + l.len() }

// extend adds a later sample, if the line has room for it.
func (l *line) extend(t int64, v value.Scaled) bool {
	integer, ok := v.With(l.places)
	return ok && l.push(t, integer) || l.repack(t, v)
}

// push adds a later sample, if its cell fits as the line is.
func (l *line) push(t, integer int64) bool {
	time, change := varint.Zigzag(t-l.time()-int64(l.step)), varint.Zigzag(integer-l.integer)
	w := l.widths
	if time > largest[w>>4] || change > largest[w&15] || !w.holds(uint(l.cells)+1) {
		return false
	}
	at := uint(l.cells) * w.cell()
	l.put(at, w.time(), time)
	l.put(at+w.time(), w.value(), change)
	l.setTime(t)
	l.integer = integer
	l.cells++
	return true
}

// unpack writes the line's samples to the front of times and integers.
func (l *line) unpack(times, integers []int64) {
	times, integers = times[:l.len()], integers[:l.len()]
	t, integer, step, w := l.time(), l.integer, int64(l.step), l.widths
	timeMask, valueMask := largest[w>>4], largest[w&15]
	timeBits, valueBits := w.time(), w.value()
	at := uint(l.cells) * w.cell()
	for i := len(times) - 1; i > 0; i-- {
		times[i], integers[i] = t, integer
		at -= timeBits + valueBits
		integer -= varint.Unzigzag(l.get(at+timeBits, valueBits) & valueMask)
		t -= step + varint.Unzigzag(l.get(at, timeBits)&timeMask)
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
	return l.pack(times, integers, places)
}

// pack makes l the line of some samples, if they fit. A single one always does.
func (l *line) pack(times, integers []int64, places value.Places) bool {
	n := len(times) - 1
	if n == 0 {
		l.integer, l.step, l.widths, l.places, l.cells = integers[0], 0, 0, places, 0
		l.setTime(times[0])
		return true
	}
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
	timeBits, valueBits, at := w.time(), w.value(), uint(0)
	for i := range n {
		l.put(at, timeBits, varint.Zigzag(times[i+1]-times[i]-step))
		l.put(at+timeBits, valueBits, varint.Zigzag(integers[i+1]-integers[i]))
		at += timeBits + valueBits
	}
	l.integer, l.step, l.widths, l.places, l.cells = integers[n], int32(step), w, places, uint8(n)
	l.setTime(times[n])
	return true
}

// start makes l the line of one sample.
func (l *line) start(t int64, v value.Scaled) {
	*l = line{integer: v.Integer, shape: shape{places: v.Places}}
	l.setTime(t)
}

// follow puts l, which has just been started, after another line.
// It takes over what is likely to suit the series again, so that few lines are repacked.
func (l *line) follow(previous *line, ref uint32) {
	l.previous, l.before = ref, uint8(previous.tailLen())
	if integer, ok := (value.Scaled{Integer: l.integer, Places: l.places}).WithDecimals(previous.places); ok {
		l.integer, l.places = integer, previous.places
	}
	const jitterBits = 16 // more is a gap
	if l.places == previous.places && previous.widths.time() <= jitterBits {
		l.step, l.widths = previous.step, previous.widths
	}
}
