package promql

import (
	"bytes"
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A window computes each step of a series from the samples near that step. It is a
// selector, or a function over a range selector or a subquery.
type window struct {
	Grid grid
	// Function is a range function, or one of those below.
	Function string
	Args     []*scalar `json:",omitempty"`
	// The range of a step at time t is (t-Offset-Range, t-Offset]. At, if set, stands for t.
	Range, Offset int64
	At            *int64 `json:",omitempty"`
	// These modifiers add the samples up to Lookback before the range. Smoothed adds those after it too.
	Anchored, Smoothed bool `json:",omitempty"`
	Lookback           int64
}

// The functions of a selector without a range.
const (
	selectValue    = "select"
	selectTime     = "select_time"
	selectSmoothed = "select_smoothed"
)

// end returns the end of a step's range.
func (w *window) end(step int) int64 {
	if w.At != nil {
		return *w.At - w.Offset
	}
	return w.Grid.time(step) - w.Offset
}

// reach returns the times of the samples that a step needs: those after start, up to and including end.
func (w *window) reach(step int) (start, end int64) {
	end = w.end(step)
	start = end - w.Range
	if w.Anchored || w.Smoothed {
		start -= w.Lookback
	}
	if w.Smoothed {
		end += w.Lookback
	}
	return start, end
}

// selectsNewest reports whether only a range's newest sample counts. A staleness marker then hides the series.
func (w *window) selectsNewest() bool { return w.Function == selectValue || w.Function == selectTime }

// over evaluates w on each series of in.
func (w *window) over(env *Env, in samples) columns {
	return func(emit func(column) error) error {
		s := &slider{window: w, env: env, emit: emit, memory: env.hold("the range of one series")}
		defer s.memory.release()
		s.chooseKernel()
		if err := in(s.add); err != nil {
			return err
		}
		return s.endSeries()
	}
}

// A slider moves a window over one series after another. It holds the samples of
// one step's range, or only a running total if the ranges do not overlap.
type slider struct {
	*window
	env    *Env
	emit   func(column) error
	memory *holding

	kernel kernel // nil for selectValue
	// total is the kernel's state, if the kernel can take a range in parts.
	total *runningTotal

	open   bool
	step   int           // the first one that is not decided
	held   chunk.Samples // the samples that it and later steps need
	column column        // has no values until the block has a point
	work   int           // samples visited since env.Working was called
}

const (
	// freeSamples is the samples that a stream's fixed share of memory covers.
	freeSamples = 2 * chunk.MaxSamples
	// sampleBytes covers a held sample, and its copy for Prometheus's functions and theirs.
	sampleBytes = 64
	// workPerReport is the samples that take about a millisecond in the slowest function.
	workPerReport = 16 << 10
)

// add takes the next run of samples, and decides every step whose range has ended.
func (s *slider) add(key series.Key, run chunk.Samples) error {
	if !s.open || !bytes.Equal(key, s.column.key) {
		if err := s.endSeries(); err != nil {
			return err
		}
		s.open, s.step, s.column.key = true, 0, append(s.column.key[:0], key...)
	}
	known := run.Times[run.Len()-1]
	if !s.selectsNewest() {
		run = withoutStale(run)
	}
	if s.held.Len() > 0 {
		if err := s.reserve(s.held.Len() + run.Len()); err != nil {
			return err
		}
		s.held.Times, s.held.Values = append(s.held.Times, run.Times...), append(s.held.Values, run.Values...)
		run = s.held
	}
	rest, err := s.slide(run, known)
	s.keep(rest)
	return err
}

func (s *slider) reserve(samples int) error {
	if bytes := int64(samples-freeSamples) * sampleBytes; bytes > s.memory.bytes {
		return s.memory.resize(bytes)
	}
	return nil
}

// keep holds on to what the next step needs of rest, which all lies in that step's range.
func (s *slider) keep(rest chunk.Samples) {
	switch {
	case s.step >= s.Grid.Steps:
		rest = chunk.Samples{}
	case s.selectsNewest():
		rest = rest.Slice(max(rest.Len()-1, 0), rest.Len())
	case s.total != nil && (s.Grid.Steps == 1 || s.At == nil && s.Range <= s.Grid.Step):
		s.total.add(rest.Values)
		rest = chunk.Samples{}
	}
	s.held.Times, s.held.Values = append(s.held.Times[:0], rest.Times...), append(s.held.Values[:0], rest.Values...)
}

func withoutStale(run chunk.Samples) chunk.Samples {
	n := slices.IndexFunc(run.Values, series.IsStale)
	if n < 0 {
		return run
	}
	for i := n; i < run.Len(); i++ {
		if !series.IsStale(run.Values[i]) {
			run.Times[n], run.Values[n] = run.Times[i], run.Values[i]
			n++
		}
	}
	return run.Slice(0, n)
}

// slide decides the steps whose samples end by known, and returns what later steps need of run.
func (s *slider) slide(run chunk.Samples, known int64) (rest chunk.Samples, err error) {
	times, values := run.Times, run.Values
	stride := s.Grid.Step
	if s.At != nil {
		stride = 0
	}
	lo, hi := 0, 0
	begun := s.total != nil && s.total.count > 0 // the first step's range began in an earlier run
	start, end := s.reach(s.step)
	for s.step < s.Grid.Steps {
		for lo < len(times) && times[lo] <= start {
			lo++
		}
		if end > known || lo == len(times) && !begun {
			break
		}
		hi = max(hi, lo)
		for hi < len(times) && times[hi] <= end {
			hi++
		}
		if lo == hi && !begun {
			s.skipTo(times[lo] - end)
			start, end = s.reach(s.step)
			continue
		}
		i := s.step - s.column.first
		if i >= len(s.column.values) || i < 0 {
			if err := s.startColumn(); err != nil {
				return chunk.Samples{}, err
			}
			i = s.step - s.column.first
		}
		if s.kernel == nil {
			s.column.values[i] = values[hi-1]
		} else {
			s.column.values[i] = s.kernel(times[lo:hi], values[lo:hi], s.step)
			if s.work += hi - lo; s.work > workPerReport {
				s.work = 0
				if err := s.env.Working(); err != nil {
					return chunk.Samples{}, err
				}
			}
		}
		s.step, start, end, begun = s.step+1, start+stride, end+stride, false
	}
	return run.Slice(lo, run.Len()), nil
}

// skipTo passes the steps that end before a sample, which lies gap after the present step's end.
func (s *slider) skipTo(gap int64) {
	if s.At != nil {
		s.step = s.Grid.Steps
		return
	}
	s.step += int(min((gap-1)/s.Grid.Step+1, int64(s.Grid.Steps-s.step)))
}

func (s *slider) startColumn() error {
	err := s.flush()
	s.column.first = blockOf(s.step)
	s.column.values = blank(s.column.values, s.Grid.blockLen(s.column.first))
	return err
}

func (s *slider) flush() error {
	c := s.column
	s.column.values = c.values[:0]
	if isBlank(c.values) {
		return nil
	}
	if err := s.env.Working(); err != nil {
		return err
	}
	return s.emit(c)
}

func (s *slider) endSeries() error {
	if !s.open {
		return nil
	}
	_, err := s.slide(s.held, math.MaxInt64)
	s.held.Reset()
	s.open = false
	if err != nil {
		return err
	}
	return s.flush()
}
