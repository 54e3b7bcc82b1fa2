package synthetic

import "math"

const (
	minuteMillis = 60_000
	dayMinutes   = 1440
	// DayMillis is the length of a day. Day 0 begins at time 0.
	DayMillis = dayMinutes * minuteMillis

	// Noise is drawn for this many minutes at a time.
	batch = 4
	// A series' daily load is up to this many minutes early.
	maxShift = 120
	// The load curve and the noise are fixed-point numbers with this many bits after the point.
	point = 16
	// daysBefore1970 goes back to the year 1, from which counters count.
	daysBefore1970 = 719162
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
func (f *Fleet) Fill(d *Day, s Series, day int64) { f.fill(d, s, day, span{0, dayMinutes}, span{}) }

// fill computes the samples of some minutes, except those of a hole.
func (f *Fleet) fill(d *Day, s Series, day int64, minutes, hole span) {
	from, to := minutes.from/batch*batch, (minutes.to+batch-1)/batch*batch
	f.fillTimes(d.times[from:to], s.device, day, from)

	traits := f.diceOf(s)
	today := traits.at(day)
	var gap span
	if today.below(50) == 0 {
		gap = randomSpan(&today)
	}
	w := wave{signal: s.signal, traits: traits, today: today, day: day, minute: from}
	d.Decimals, d.Bits = s.signal.decimals, f.noise || s.signal.behaviour == precise
	switch x := d.integers[from:to]; {
	case d.Bits:
		w.precise(x, &f.load)
	case s.signal.behaviour == gauge:
		w.gauge(x, &f.load)
	case s.signal.behaviour == counter:
		w.counter(x, &f.load)
	default:
		w.status(x)
	}

	if hole.from < gap.from {
		gap, hole = hole, gap
	}
	end := d.keep(minutes.from, span{minutes.from, min(gap.from, minutes.to)})
	end = d.keep(end, span{max(minutes.from, gap.to), min(hole.from, minutes.to)})
	end = d.keep(end, span{max(minutes.from, gap.to, hole.to), minutes.to})
	d.Times, d.Integers = d.times[minutes.from:end], d.integers[minutes.from:end]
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
func (f *Fleet) fillTimes(x []int64, device, day int64, minute int) {
	clock := f.deviceDice.at(device).at(0)
	t := day*DayMillis + int64(minute)*minuteMillis + 1000 + clock.below(58_000)
	if clock.below(5) > 0 {
		for i := 0; i+batch <= len(x); i += batch {
			x := (*[batch]int64)(x[i : i+batch])
			x[0], x[1], x[2], x[3] = t, t+minuteMillis, t+2*minuteMillis, t+3*minuteMillis
			t += batch * minuteMillis
		}
		return
	}
	noise := clock.at(day) + dice(minute/batch)*weyl
	t -= 50
	for i := 0; i+batch <= len(x); i += batch {
		x, r := (*[batch]int64)(x[i:i+batch]), noise.next()
		x[0] = t + 101*int64(uint16(r))>>point
		x[1] = t + 101*int64(uint16(r>>16))>>point + minuteMillis
		x[2] = t + 101*int64(uint16(r>>32))>>point + 2*minuteMillis
		x[3] = t + 101*int64(r>>48)>>point + 3*minuteMillis
		t += batch * minuteMillis
	}
}

// A loadCurve is a day's load, with a morning and an evening peak, from -1 to 1.
type loadCurve struct {
	level [dayMinutes + maxShift]int32
	total [dayMinutes + maxShift]int32 // of the levels so far; a whole day's is 0
}

func newLoadCurve() (c loadCurve) {
	// Two parabolas stand for a sine, whose last bits would depend on the processor.
	sine := func(minute int) int32 {
		const half = dayMinutes / 2
		m := int64(minute % half)
		return int32(4 * m * (half - m) << point / (half * half) * int64(1-minute/half%2*2))
	}
	var total int32
	for i := range c.level {
		c.level[i] = sine(i+900)*7/10 + sine(2*i+800)*3/10
		total += c.level[i]
		c.total[i] = total
	}
	return c
}

// A wave computes one series' values from a minute of a day on.
type wave struct {
	*signal
	traits dice // the same on every day
	today  dice
	day    int64
	minute int
}

// sized scales n by the series' own factor, from 0.5 to 1.5.
func (w *wave) sized(n int64) int64 {
	d := w.traits
	return n/2 + d.below(n+1)
}

// early returns a curve from the wave's first minute on, shifted by the series' own amount.
func (w *wave) early(curve []int32) []int32 {
	d := w.traits.at(math.MinInt64)
	return curve[w.minute+int(d.below(maxShift)):]
}

func (w *wave) gauge(x []int64, load *loadCurve) {
	level := w.base + w.sized(w.swing) - w.swing
	w.blend(x, w.early(load.level[:]), level<<point, 0, w.sized(w.swing), w.sized(w.noise))
}

// counter needs no earlier sample: it adds noise to the running total of the
// load. The noise is less than a minute's least increase, so it never falls.
func (w *wave) counter(x []int64, load *loadCurve) {
	rate := w.sized(w.base)
	minutes := (w.day+daysBefore1970)*dayMinutes + int64(w.minute) + dayMinutes
	w.blend(x, w.early(load.total[:]), rate*minutes<<point, rate<<point, w.sized(w.swing), w.sized(w.noise))
}

// blend sets x to the sum of a line, a curve times swing, and noise up to width.
func (w *wave) blend(x []int64, curve []int32, line, slope, swing, width int64) {
	noise := w.today + dice(w.minute/batch)*weyl
	curve = curve[:len(x)]
	for i := 0; i+batch <= len(x); i += batch {
		x, c, r := (*[batch]int64)(x[i:i+batch]), (*[batch]int32)(curve[i:i+batch]), noise.next()
		x[0] = (line + swing*int64(c[0]) + width*int64(uint16(r))) >> point
		line += slope
		x[1] = (line + swing*int64(c[1]) + width*int64(uint16(r>>16))) >> point
		line += slope
		x[2] = (line + swing*int64(c[2]) + width*int64(uint16(r>>32))) >> point
		line += slope
		x[3] = (line + swing*int64(c[3]) + width*int64(r>>48)) >> point
		line += slope
	}
}

// status holds each state for up to 1,000 minutes.
func (w *wave) status(x []int64) {
	for at := -w.minute; at < len(x); {
		state, end := w.today.below(w.base), at+1+int(w.today.below(1000))
		held := x[max(at, 0):min(max(end, 0), len(x))]
		for i := range held {
			held[i] = state
		}
		at = end
	}
}

// precise moves the bits of a float, which for a positive one moves its value the same way.
func (w *wave) precise(x []int64, load *loadCurve) {
	width := int64(1) << w.noiseBits
	level := int64(math.Float64bits(float64(w.base)/math.Pow10(w.decimals))) - w.sized(width/2)
	swing, shift := w.sized(width>>point), (64-w.noiseBits)&63
	noise := w.today + dice(w.minute)*weyl
	curve := w.early(load.level[:])[:len(x)]
	for i := range x {
		x[i] = level + swing*int64(curve[i]) + int64(noise.next()>>shift)
	}
}
