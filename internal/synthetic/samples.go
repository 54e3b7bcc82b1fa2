package synthetic

import "kestrelgrid.example/sluice/internal/chunk"

const (
	minuteMillis = 60_000
	dayMinutes   = 1440
	// DayMillis is the length of a day, which is also a chunk.Window. Day 0 begins at time 0.
	DayMillis = dayMinutes * minuteMillis

	// Noise is drawn for this many minutes at a time.
	batch, batchBits = 8, 3
)

// A Day holds a series' samples of one day, a minute apart, and the space to compute them.
type Day struct {
	Times []int64
	// A value is its integer divided by 10 to the power of Decimals, or, if Bits
	// is set, the float that has the integer's bits.
	Integers []int64
	Decimals int
	Bits     bool

	even            bool // Times lie exactly a minute apart
	times, integers [dayMinutes]int64
}

// A span is the minutes of a day from one up to, but without, another.
type span struct{ from, to int }

// Fill computes the samples that s has on a day.
func (f *Fleet) Fill(d *Day, s Series, day int64) { f.fill(d, s, day, span{0, dayMinutes}, span{}) }

// AppendSamples appends s's samples from start to end, both inclusive, to dst. It uses d as scratch.
func (f *Fleet) AppendSamples(dst chunk.Samples, d *Day, s Series, start, end int64) chunk.Samples {
	for ; start <= end; start = chunk.WindowStart(start) + DayMillis {
		f.fillRange(d, s, start, end, span{})
		dst.Times = append(dst.Times, d.Times...)
		dst.Values = append(dst.Values, d.scale().Floats(d.Integers)...)
	}
	return dst
}

func (d *Day) scale() chunk.Scale {
	if d.Bits {
		return chunk.FloatBits
	}
	return chunk.Scale(d.Decimals)
}

// appendChunk appends the chunk of d's samples to dst.
func (d *Day) appendChunk(dst []byte, e *chunk.Encoder) []byte {
	if d.even {
		return e.AppendEven(dst, d.Times[0], minuteMillis, d.Integers, d.scale())
	}
	return e.AppendScaled(dst, d.Times, d.Integers, d.scale())
}

// fillRange computes the samples from start to end, or to the end of start's day if that is sooner.
func (f *Fleet) fillRange(d *Day, s Series, start, end int64, hole span) {
	midnight := chunk.WindowStart(start)
	first, last := start-midnight, min(end-midnight, DayMillis-1)
	f.fill(d, s, midnight/DayMillis, span{int(first / minuteMillis), int(last/minuteMillis) + 1}, hole)
	if len(d.Times) > 0 && d.Times[0] < start {
		d.Times, d.Integers = d.Times[1:], d.Integers[1:]
	}
	if n := len(d.Times) - 1; n >= 0 && d.Times[n] > end {
		d.Times, d.Integers = d.Times[:n], d.Integers[:n]
	}
}

// fill computes the samples of some minutes, except those of a hole.
func (f *Fleet) fill(d *Day, s Series, day int64, minutes, hole span) {
	from, to := minutes.from/batch*batch, (minutes.to+batch-1)/batch*batch
	steady := f.fillTimes(d.times[from:to], s.device, day, from)

	traits := f.diceOf(s)
	today := traits.at(day)
	var gap span
	if today.below(50) == 0 {
		gap = randomSpan(&today)
	}
	d.Decimals, d.Bits = s.signal.decimals, f.noise || s.signal.behaviour == precise
	if x := d.integers[from:to]; s.signal.behaviour == status && !d.Bits {
		fillStates(x, from, s.signal.base, today)
	} else {
		w := f.waveOf(s.signal, d.Bits, traits, day)
		w.fill(x, from, today)
	}

	if hole.from < gap.from {
		gap, hole = hole, gap
	}
	end := d.keep(minutes.from, span{minutes.from, min(gap.from, minutes.to)})
	end = d.keep(end, span{max(minutes.from, gap.to), min(hole.from, minutes.to)})
	end = d.keep(end, span{max(minutes.from, gap.to, hole.to), minutes.to})
	d.Times, d.Integers = d.times[minutes.from:end], d.integers[minutes.from:end]
	d.even = steady && end == minutes.to
}

// keep moves the samples of some minutes down to index at, and returns where they end.
func (d *Day) keep(at int, s span) int {
	if s.from >= s.to {
		return at
	}
	if at != s.from {
		copy(d.times[at:], d.times[s.from:s.to])
		copy(d.integers[at:], d.integers[s.from:s.to])
	}
	return at + s.to - s.from
}

func randomSpan(d *dice) span {
	from := int(d.below(dayMinutes))
	return span{from, from + 5 + int(d.below(116))}
}

func (f *Fleet) diceOf(s Series) dice {
	return f.seriesDice.at(s.device).at(int64(s.section.index<<3 | s.signal.phase))
}

// fillTimes computes the times from a minute on. A device reports at its own
// moment of the minute, and one in five has a clock that jitters by ±50 ms.
func (f *Fleet) fillTimes(x []int64, device, day int64, minute int) (steady bool) {
	clock := f.deviceDice.at(device).at(0)
	first := day*DayMillis + 1000 + clock.below(58_000)
	if clock.below(5) == 0 {
		w := wave{curve: f.load.level[:], level: first - 50, slope: minuteMillis, noise: 101}
		w.fill(x, minute, clock.at(day))
		return false
	}
	t := first + int64(minute)*minuteMillis
	for i := 0; i < len(x)-3; i, t = i+4, t+4*minuteMillis {
		x[i], x[i+1], x[i+2], x[i+3] = t, t+minuteMillis, t+2*minuteMillis, t+3*minuteMillis
	}
	return true
}
