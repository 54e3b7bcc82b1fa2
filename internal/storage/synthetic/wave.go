package synthetic

import (
	"math"
	"math/bits"

	"github.com/parquet-go/bitpack/unsafecast"

	"kestrelgrid.example/sluice/internal/model/vector"
)

//go:generate go run -C ../../dev/asmgen . -pkg synthetic -out ../../storage/synthetic/assembly_amd64.s -stubs ../../storage/synthetic/assembly_amd64.go

const (
	// A series' daily load is up to this many minutes early.
	maxShift = 120
	// The load curve is in fixed point, with this many bits after the point.
	point = 10
	// Counters count from a day before the year 1.
	daysBefore1970 = 719163
)

// A loadCurve is a day's load, with a morning and an evening peak, from -1 to 1.
type loadCurve struct {
	level [dayMinutes + maxShift + 1]int32
	total [dayMinutes + maxShift + 1]int32 // of the levels so far; a whole day's is 0
}

func newLoadCurve() (c loadCurve) {
	// Two parabolas stand for a sine, whose last bits would depend on the processor.
	sine := func(minute int) int32 {
		const half = dayMinutes / 2
		m := minute % half
		return int32(4 * m * (half - m) << point / (half * half) * (1 - minute/half%2*2))
	}
	var total int32
	for i := range c.level {
		c.level[i] = sine(i+900)*7/10 + sine(2*i+800)*3/10
		total += c.level[i]
		c.total[i] = total
	}
	return c
}

// A wave gives an integer for each minute of a day: level, plus slope for each
// minute, plus swing times the curve, plus a random number below noise.
type wave struct {
	curve                      []int32
	level, slope, swing, noise int64
}

// waveOf returns a signal's values on a day, as decimals or as float bits.
func (f *Fleet) waveOf(s *signal, asBits bool, traits dice, day int64) wave {
	shift, size := traits.below(maxShift), 1<<point/2+traits.below(1<<point)
	sized := func(n int64) int64 { return n * size >> point } // by 0.5 to 1.5
	w := wave{curve: f.load.level[shift:], swing: sized(s.swing), noise: sized(s.noise)}
	switch {
	case asBits:
		// Adding to the bits of a positive float raises its value.
		w.noise, w.swing = 1<<s.noiseBits-traits.below(1<<s.noiseBits/4), sized(1<<s.noiseBits/2)
		w.level = int64(math.Float64bits(float64(s.base)/math.Pow10(s.decimals))) - w.noise/2
	case s.behaviour == counter:
		// The noise is less than a minute's least increase, so a counter never
		// falls, although no sample is computed from the one before.
		w.curve, w.slope = f.load.total[shift:], sized(s.base)
		w.level = w.slope * (day + daysBefore1970) * dayMinutes
	default:
		w.level = s.base + traits.below(s.swing) - s.swing/2
	}
	return w
}

// fill computes whole batches from a minute on. Within a batch the curve is taken
// as straight, and the noise is the successive digits of one random fraction.
func (w *wave) fill(x []int64, minute int, noise dice) {
	curve := w.curve[minute:][:len(x)+1]
	line := w.level + int64(minute)*w.slope
	fastestFill(x, curve, line, batch*w.slope, w.swing, uint64(w.noise|1), noise+dice(minute/batch)*weyl)
}

// fillBatches is wave.fill, given a line that rises by slope in each batch.
func fillBatches(x []int64, curve []int32, line, slope, swing int64, base uint64, noise dice) {
	// One loop for both would run out of registers.
	batches := unsafecast.Slice[[batch]int64](x)
	fillNoise(batches, base, noise)
	start := line + swing*int64(curve[0])>>point
	for i := range batches {
		line += slope
		end := line + swing*int64(curve[i*batch+batch])>>point
		x, step := &batches[i], (end-start)>>batchBits
		x[0] += start
		x[1] += start + step
		start += 2 * step
		x[2] += start
		x[3] += start + step
		start += 2 * step
		x[4] += start
		x[5] += start + step
		start += 2 * step
		x[6] += start
		x[7] += start + step
		start = end
	}
}

func fillNoise(batches [][batch]int64, base uint64, noise dice) {
	for i := range batches {
		x, fraction := &batches[i], noise.next()
		x[0], fraction = cutDigit(fraction, base)
		x[1], fraction = cutDigit(fraction, base)
		x[2], fraction = cutDigit(fraction, base)
		x[3], fraction = cutDigit(fraction, base)
		x[4], fraction = cutDigit(fraction, base)
		x[5], fraction = cutDigit(fraction, base)
		x[6], fraction = cutDigit(fraction, base)
		x[7], _ = cutDigit(fraction, base)
	}
}

// cutDigit splits off a fraction's first digit. The base is odd, so the digits never run out.
func cutDigit(fraction, base uint64) (digit int64, rest uint64) {
	high, rest := bits.Mul64(fraction, base)
	return int64(high), rest
}

// fillStates computes a status from a minute on. Each state holds for up to 1,000 minutes.
func fillStates(x []int64, minute int, states int64, d dice) {
	for at := -minute; at < len(x); {
		state, end := d.below(states), at+1+int(d.below(1000))
		vector.FillLine(x[max(at, 0):min(max(end, 0), len(x))], state, 0)
		at = end
	}
}
