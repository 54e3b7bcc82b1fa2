package synthetic

import "kestrelgrid.example/sluice/internal/model/chunk"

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

	times, integers [dayMinutes]int64
}

// A span is the minutes of a day from one up to, but without, another.
type span struct{ from, to int }

// Fill computes the samples that s has on a day.
func (f *Fleet) Fill(d *Day, s Series, day int64) {
	samples := f.fill(d, s, day, span{0, dayMinutes}, span{})
	samples.ListTimes(d.times[:])
	d.Times, d.Integers = samples.Times, samples.Integers
	d.Decimals, d.Bits = s.signal.decimals, samples.Scale == chunk.FloatBits
}

// AppendSamples appends s's samples from start to end, both inclusive, to dst. It uses d as scratch.
func (f *Fleet) AppendSamples(dst chunk.Samples, d *Day, s Series, start, end int64) chunk.Samples {
	for ; start <= end; start = chunk.WindowStart(start) + DayMillis {
		samples := f.fillRange(d, s, start, end, span{})
		samples.ListTimes(d.times[:])
		dst.Times = append(dst.Times, samples.Times...)
		dst.Values = append(dst.Values, samples.Scale.Floats(samples.Integers)...)
	}
	return dst
}

// fillRange computes the samples from start to end, or to the end of start's day if that is sooner.
func (f *Fleet) fillRange(d *Day, s Series, start, end int64, hole span) chunk.Scaled {
	midnight := chunk.WindowStart(start)
	first, last := start-midnight, min(end-midnight, DayMillis-1)
	samples := f.fill(d, s, midnight/DayMillis, span{int(first / minuteMillis), int(last/minuteMillis) + 1}, hole)
	if n := samples.Len(); n > 0 && samples.Time(0) < start {
		samples.Keep(1, n)
	}
	if n := samples.Len(); n > 0 && samples.Time(n-1) > end {
		samples.Keep(0, n-1)
	}
	return samples
}

// fill computes the samples of some minutes, except those of a hole, in d's space.
func (f *Fleet) fill(d *Day, s Series, day int64, minutes, hole span) chunk.Scaled {
	from, to := minutes.from/batch*batch, (minutes.to+batch-1)/batch*batch
	samples := chunk.Scaled{Integers: d.integers[from:to], Scale: chunk.Scale(s.signal.decimals)}
	f.fillTimes(&samples, d.times[from:to], s.device, day, from)

	traits := f.diceOf(s)
	today := traits.at(day)
	var gap span
	if today.below(50) == 0 {
		gap = randomSpan(&today)
	}
	asBits := f.noise || s.signal.behaviour == precise
	if asBits {
		samples.Scale = chunk.FloatBits
	}
	if s.signal.behaviour == status && !asBits {
		fillStates(samples.Integers, from, s.signal.base, today)
	} else {
		w := f.waveOf(s.signal, asBits, traits, day)
		w.fill(samples.Integers, from, today)
	}

	end := minutes.to
	if gap != (span{}) || hole != (span{}) {
		if hole.from < gap.from {
			gap, hole = hole, gap
		}
		samples.ListTimes(d.times[from:to])
		end = d.keep(minutes.from, span{minutes.from, min(gap.from, minutes.to)})
		end = d.keep(end, span{max(minutes.from, gap.to), min(hole.from, minutes.to)})
		end = d.keep(end, span{max(minutes.from, gap.to, hole.to), minutes.to})
	}
	samples.Keep(minutes.from-from, end-from)
	return samples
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

// fillTimes sets the times of s from a minute on. A device reports at its own
// moment of the minute, and one in five has a clock that jitters by ±50 ms.
func (f *Fleet) fillTimes(s *chunk.Scaled, space []int64, device, day int64, minute int) {
	clock := f.deviceDice.at(device).at(0)
	first := day*DayMillis + 1000 + clock.below(58_000)
	if clock.below(5) == 0 {
		w := wave{curve: f.load.level[:], level: first - 50, slope: minuteMillis, noise: 101}
		w.fill(space, minute, clock.at(day))
		s.Times = space
		return
	}
	s.First, s.Step = first+int64(minute)*minuteMillis, minuteMillis
}
