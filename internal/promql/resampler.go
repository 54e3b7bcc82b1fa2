package promql

import (
	"bytes"
	"math"
	"slices"

	"github.com/parquet-go/bitpack/unsafecast"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	loops "kestrelgrid.example/sluice/internal/model/vector"
)

// ResamplerBytes is the memory of a Resampler: a long key, a decoder, a window's samples and one series' points.
const ResamplerBytes = ShardBytes

// Points are one series of a Resampling's result.
type Points struct {
	Key series.Key
	// Scaled and Values are in the form of chunk.Decoder.DecodeScaled.
	Scaled  chunk.Scaled
	Values  []float64
	Summary chunk.Summary
}

// A Resampler computes the points of one series after another. It takes all of a series' pieces in time order, and then
// EndSeries. It holds no piece between calls. One goroutine uses it at a time, and many Resamplers may share a Resampling.
//
// Aggregates come from a slider, as in any query. Selected values need no arithmetic, so they stay
// the integers that their chunk has, which Parquet's dictionary looks up faster than floats.
type Resampler struct {
	*Resampling
	decoder chunk.Decoder
	slider  *slider // nil unless it aggregates

	key  series.Key // empty between series
	step int        // the first that is wanted, and not yet selected
	pace pace
	// newest is the last sample so far, which may stand for steps before the next piece.
	newest      sample
	newestScale chunk.Scale

	// The points so far are at times, with integers on a scale.
	times, integers []int64
	scale           chunk.Scale

	listed []int64   // scratch space, for a piece's times
	values []float64 // likewise, for the points
}

type sample struct {
	time, integer int64
	value         float64
}

// NewResampler returns a Resampler that is between two series.
func (r *Resampling) NewResampler() *Resampler {
	steps := r.window.Grid.Steps
	s := &Resampler{Resampling: r, times: make([]int64, 0, steps), integers: make([]int64, 0, steps), values: make([]float64, steps)}
	if r.Aggregates() {
		env := unlimited(func() error { return nil })
		env.Sparse = r.plan.NoteSparse
		s.slider = r.window.newSlider(env, s.takeColumn)
	} else {
		s.listed = make([]int64, chunk.MaxSamples)
	}
	return s
}

// Continues reports whether Add may take a piece with this key before EndSeries is called.
func (s *Resampler) Continues(key series.Key) bool { return len(s.key) == 0 || bytes.Equal(s.key, key) }

// Add takes a stored piece. No client sees its samples, so it checks them against their sum.
func (s *Resampler) Add(piece stream.Record) error {
	isFirst := len(s.key) == 0
	if isFirst {
		s.key, s.pace = append(s.key, piece.Key()...), pace{}
		s.step = s.span.firstWanted(s.window.Grid, s.key)
		s.times, s.integers = s.times[:0], s.integers[:0]
	}
	if s.slider != nil {
		run, err := s.window.samplesIn(piece, &s.decoder)
		if err != nil || run.Len() == 0 {
			return err
		}
		return s.slider.add(s.key, run)
	}
	run, values, err := piece.Scaled(&s.decoder)
	if err != nil {
		return err
	}
	run.ListTimes(s.listed)
	if interval := s.pace.add(&s.window, chunk.Samples{Times: run.Times, Values: values}); interval > 0 {
		s.plan.NoteSparse(milliseconds(interval))
	}
	if !isFirst {
		s.selectNewest(run.Times[0] - 1)
	}
	s.selectFrom(run, values, piece.Summary().NaNSum != 0)
	last := run.Len() - 1
	s.newest, s.newestScale = sample{run.Times[last], run.Integers[last], values[last]}, run.Scale
	return nil
}

// EndSeries returns the points of the series that was added, if it has any. They are valid until the next call of Add.
func (s *Resampler) EndSeries() (points Points, ok bool, err error) {
	switch {
	case len(s.key) == 0:
		return Points{}, false, nil
	case s.slider != nil:
		err = s.slider.endSeries()
	default:
		s.selectNewest(series.MaxTime)
		if interval, isSparse := s.pace.end(&s.window); isSparse && !bytes.Equal(s.key, s.span.after.Key) {
			s.plan.NoteSparse(milliseconds(interval))
		}
	}
	n := len(s.times)
	if points.Key, s.key = s.key, s.key[:0]; err != nil || n == 0 {
		return Points{}, false, err
	}
	points.Scaled = chunk.Scaled{First: s.times[0], Step: s.window.Grid.Step, Integers: s.integers, Scale: s.scale}
	if points.Scaled.Time(n-1) != s.times[n-1] {
		points.Scaled.Times = s.times
	}
	points.Values = s.values[:n]
	points.Summary = points.Scaled.SummarizeInto(points.Values)
	return points, true, nil
}

// takeColumn takes the slider's result, which is one column for a series.
func (s *Resampler) takeColumn(c column) error {
	points := chunk.Samples{Times: s.times, Values: unsafecast.Slice[float64](s.integers)}
	s.window.Grid.appendPoints(&points, s.step, c.values[s.step:])
	s.times, s.integers, s.scale = points.Times, unsafecast.Slice[int64](points.Values), chunk.FloatBits
	return nil
}

// stepsThrough returns how many steps have a range that ends by t.
func (s *Resampler) stepsThrough(t int64) int {
	if w := &s.window; t < w.end(w.Grid.Steps-1) {
		return w.Grid.after(t + w.Offset)
	}
	return s.window.Grid.Steps
}

// selectNewest decides the steps whose range ends by t, before which no further sample will come.
func (s *Resampler) selectNewest(t int64) {
	end := s.stepsThrough(min(t, s.newest.time+s.window.Range-1))
	if s.step >= end || isAbsent(s.newest.value) {
		return
	}
	integer := s.newest.integer
	if !s.keepScale(s.newestScale) {
		integer = int64(math.Float64bits(s.newest.value))
	}
	for ; s.step < end; s.step++ {
		s.times, s.integers = append(s.times, s.window.Grid.Time(s.step)), append(s.integers, integer)
	}
}

// selectFrom decides the steps whose range ends between run's first and last sample.
func (s *Resampler) selectFrom(run chunk.Scaled, values []float64, hasNaN bool) {
	w, times, integers := &s.window, run.Times, run.Integers
	s.step = max(s.step, s.stepsThrough(times[0]-1))
	steps := s.stepsThrough(times[len(times)-1]) - s.step
	if steps <= 0 {
		return
	}
	if !s.keepScale(run.Scale) {
		integers = unsafecast.Slice[int64](values)
	}
	at, end, interval := w.Grid.Time(s.step), w.end(s.step), w.Grid.Step
	s.step += steps
	next := firstAfter(times, end, 0, 1)
	if !hasNaN && isOneToOne(times[next-1:], end, interval, steps) {
		had := len(s.times)
		s.times, s.integers = slices.Grow(s.times, steps)[:had+steps], append(s.integers, integers[next-1:][:steps]...)
		loops.FillLine(s.times[had:], at-interval, interval)
		return
	}
	for moved := 0; steps > 0; steps, at, end = steps-1, at+interval, end+interval {
		before := next
		next = firstAfter(times, end, next, moved) // it most likely moves as far as for the last step
		if moved = next - before; end-times[next-1] < w.Range && !isAbsent(values[next-1]) {
			s.times, s.integers = append(s.times, at), append(s.integers, integers[next-1])
		}
	}
}

// isOneToOne reports whether the first few times are the newest at as many steps, of which the first ends at end.
// That is the usual case: meters report once a step, a little early or late. No such sample is as old as a step.
func isOneToOne(times []int64, end, interval int64, steps int) bool {
	if len(times) < steps || len(times) > steps && times[steps] <= end+int64(steps-1)*interval {
		return false
	}
	earliest, latest := loops.LineRange(times[:steps], end-interval, interval)
	return earliest > -interval && latest <= 0
}

// keepScale reports whether integers on a scale can join the points. If not, those have become the bits of floats.
func (s *Resampler) keepScale(scale chunk.Scale) bool {
	if len(s.integers) == 0 {
		s.scale = scale
	}
	if s.scale != scale {
		s.scale.Floats(s.integers)
		s.scale = chunk.FloatBits
	}
	return s.scale == scale
}
