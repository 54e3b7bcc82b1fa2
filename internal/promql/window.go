package promql

import (
	"bytes"
	"math"
	"slices"

	prometheus "github.com/prometheus/prometheus/promql"

	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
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
	// Zone is set if the days in Range or Offset follow a calendar, but are not counted from steps that do.
	Zone *calendar.Zone `json:",omitempty"`
	// These modifiers add the samples up to Lookback before the range. Smoothed adds those after it too.
	Anchored, Smoothed bool `json:",omitempty"`
	Lookback           int64
	// Until is the time at which a timeWeighted window stops counting. Its samples hold for up to Lookback.
	Until int64 `json:",omitempty"`

	// resumed is the series whose first samples are not read, since a cursor lies in it.
	resumed series.Key
}

// The functions of a selector without a range.
const (
	selectValue    = "select"
	selectTime     = "select_time"
	selectSmoothed = "select_smoothed"
)

// isSameAtEachStep reports whether @ pins the range, and the function looks at nothing that moves.
func (w *window) isSameAtEachStep() bool {
	return w.At != nil && !w.usesTimeOfStep() && !slices.ContainsFunc(w.Args, (*scalar).varies)
}

// usesTimeOfStep is true of predict_linear, which in turn does not ask where its range ends.
func (w *window) usesTimeOfStep() bool {
	_, uses := prometheus.AtModifierUnsafeFunctions[w.Function]
	return uses
}

// selectsNewest reports whether only a range's newest sample counts. A staleness marker then hides the series.
func (w *window) selectsNewest() bool { return w.Function == selectValue || w.Function == selectTime }

// hasAnchors reports whether w is a range that also takes the nearest samples beyond its ends.
func (w *window) hasAnchors() bool { return w.Range > 0 && (w.Anchored || w.Smoothed) }

// over evaluates w on each series of in, which has staleness markers only if w.selectsNewest.
func (w *window) over(env *Env, in samples) columns {
	return func(emit func(column) error) error {
		s := w.newSlider(env, emit)
		defer s.memory.release()
		if err := in(s.add); err != nil {
			return err
		}
		return s.endSeries()
	}
}

func (w *window) newSlider(env *Env, emit func(column) error) *slider {
	s := &slider{window: w, env: env, emit: emit, memory: env.hold("the range of one series"), isPinned: w.isSameAtEachStep()}
	s.maySettle = w.dependsOnlyOnSamples()
	s.chooseKernel()
	return s
}

// samplesIn returns the samples of a stored piece that w takes. No client sees them, so this is the last chance to check them.
func (w *window) samplesIn(piece stream.Record, decoder *chunk.Decoder) (chunk.Samples, error) {
	run, err := piece.Samples(decoder)
	if piece.Summary().NaNSum != 0 && !w.selectsNewest() && w.Function != timeWeighted {
		run = withoutStale(run)
	}
	return run, err
}

// A slider moves a window over one series after another. It holds the samples of
// one step's range, or only a running total if the ranges do not overlap.
type slider struct {
	*window
	env    *Env
	emit   func(column) error
	memory *holding

	kernel kernel
	// evenKernel, if set, is tried first.
	evenKernel evenKernel
	// interrupted is the error of env.Working that cut a kernel short.
	interrupted error
	ranges      []indexRange
	// total is the kernel's state, if the kernel can take a range in parts.
	total     *runningTotal
	landmarks landmarks
	coverages *coverages // is set if the window extrapolates
	// weigher takes the place of a kernel if the Function is timeWeighted.
	weigher   *weigher
	maySettle bool // decideSteady applies
	// pinned is the series' value at every step, if the window isPinned.
	isPinned bool
	pinned   float64

	open    bool
	step    int           // the first one that is not decided
	held    chunk.Samples // the samples that it and later steps need
	room    chunk.Samples // is empty, and has the memory in which those lie
	column  column        // has no values until the block has a point
	pace    pace          // of the series, if the window has a look-back
	anchors anchorWatch   // of the series, if the window has anchors
}

const (
	// freeSamples is the samples that a stream's fixed share of memory covers.
	freeSamples = 2 * chunk.MaxSamples
	// windowBytes is that share: those samples and their copy, a column, and its points for the next window.
	windowBytes = 192 << 10
	// sampleBytes covers a held sample and a kernel's copy of it, each in a slice that may be growing.
	sampleBytes = 64
)

// add takes the next run of samples, and decides every step whose range has ended.
func (s *slider) add(key series.Key, run chunk.Samples) error {
	if !s.open || !bytes.Equal(key, s.column.key) {
		if err := s.endSeries(); err != nil {
			return err
		}
		s.open, s.step, s.column.key = true, 0, append(s.column.key[:0], key...)
		s.pace, s.anchors = pace{}, anchorWatch{}
		s.landmarks.forget()
		if s.weigher != nil {
			s.weigher.begin()
		}
	}
	if s.selectsNewest() {
		// A streak is reported at once, since the stream may break before the series ends.
		if interval := s.pace.add(s.window, run); interval > 0 && s.env.Sparse != nil {
			s.env.Sparse(milliseconds(interval))
		}
	}
	if s.hasAnchors() && s.env.Sparse != nil {
		if silence := s.anchors.add(s.window, run.Times); silence > 0 {
			s.env.Sparse(milliseconds(silence))
		}
	}
	if err := s.env.worked(runWork + run.Len()); err != nil {
		return err
	}
	if s.weigher != nil {
		return s.weigher.add(run)
	}
	known := run.Times[run.Len()-1]
	if s.held.Len() > 0 {
		if err := s.reserve(s.held.Len() + run.Len()); err != nil {
			return err
		}
		s.hold(run)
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

// keep holds on to what later steps need of rest. None of that lies after the next step's range.
func (s *slider) keep(rest chunk.Samples) {
	switch {
	case s.step >= s.Grid.Steps:
		rest = chunk.Samples{}
	case s.selectsNewest() && !s.mayGoBack():
		rest = rest.Slice(max(rest.Len()-1, 0), rest.Len())
	case s.total != nil && s.isDisjoint():
		s.total.add(rest.Values)
		rest = chunk.Samples{}
	case s.held.Len() > 0 && rest.Len() > freeSamples:
		s.held = rest // which is its end
		return
	}
	s.held = s.room
	s.hold(rest)
}

// hold appends to s.held. That moves to the front of its room only when it must, or a long range would take quadratic time.
func (s *slider) hold(run chunk.Samples) {
	if held, need := s.held, s.held.Len()+run.Len(); need > cap(held.Times) {
		if cap(s.room.Times) < need*5/4 {
			s.room = chunk.Samples{Times: make([]int64, 0, need*3/2), Values: make([]float64, 0, need*3/2)}
		}
		s.held = s.room
		s.hold(held)
	}
	s.held.Times, s.held.Values = append(s.held.Times, run.Times...), append(s.held.Values, run.Values...)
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
	perStep := -1 // not known yet
	for s.step < s.Grid.Steps {
		start, end := s.reach(s.step)
		if s.mayGoBack() {
			start = s.lastUnneeded(s.step)
		}
		expired, _ := slices.BinarySearch(run.Times, start+1)
		run = run.Slice(expired, run.Len())
		begun := s.total != nil && s.total.count > 0 // the step's range began in an earlier run
		switch {
		case end > known, run.Len() == 0 && !begun:
			return run, nil
		case !begun && run.Times[0] > end:
			s.skipTo(run.Times[0] - end)
			if err := s.env.worked(1); err != nil {
				return chunk.Samples{}, err
			}
			continue
		}
		if i := s.step - s.column.first; i < 0 || i >= len(s.column.values) {
			if err := s.startColumn(); err != nil {
				return chunk.Samples{}, err
			}
		}
		out := s.column.values[s.step-s.column.first:]
		if s.isPinned {
			if err := s.repeat(run, out); err != nil {
				return chunk.Samples{}, err
			}
			continue
		}
		if perStep < 0 {
			perStep = s.samplesPerStep(run)
		}
		if err := s.decide(run, known, perStep, out); err != nil {
			return chunk.Samples{}, err
		}
	}
	return run, nil
}

// selectWork is what a selected value costs, with its way through a column.
const selectWork = 6

// decide computes the next steps into out: at least one, and none whose range ends after known.
func (s *slider) decide(run chunk.Samples, known int64, perStep int, out []float64) error {
	if steps, err := s.decideSteady(run, known, out); steps > 0 || err != nil {
		s.step += steps
		return err
	}
	if s.Function == selectValue && s.At == nil && !s.followsCalendar() {
		steps := s.selectValues(run, s.end(s.step), known, perStep, out)
		s.step += steps
		return s.env.worked(steps * selectWork)
	}
	limit := len(out)
	if s.evenKernel != nil && perStep > 0 {
		if steps := s.decideEven(run, known, perStep, out); steps > 0 {
			s.step += steps
			return s.env.worked(steps * selectWork)
		}
		limit = min(limit, stepsBetweenTrials)
	}
	ranges, work := s.findRanges(run.Times, known, perStep, limit)
	err := s.compute(run, ranges, work, out)
	s.step += len(ranges)
	return err
}

// stepsBetweenTrials is how many steps go to the kernel before the evenKernel is tried again.
const stepsBetweenTrials = 32

// decideEven gives the evenKernel the next steps whose ranges lie within run, and returns how many it has computed.
func (s *slider) decideEven(run chunk.Samples, known int64, perStep int, out []float64) int {
	times := run.Times
	start, end := s.reach(s.step)
	if len(times) < 2 || times[0]-start > times[1]-times[0] || end > times[len(times)-1] {
		return 0
	}
	lo, _ := slices.BinarySearch(times, start+1)
	hi, _ := slices.BinarySearch(times, end+1)
	steps := min(int((min(known, times[len(times)-1])-end)/s.Grid.Step)+1, len(out))
	return s.evenKernel(run, indexRange{int32(lo), int32(hi)}, perStep, out[:steps])
}

// samplesPerStep returns how many of run's samples lie between two steps, or 0 if that varies.
// It gives up on a long range, which comes here again with each further piece.
func (w *window) samplesPerStep(run chunk.Samples) int {
	if run.Len() > 4*chunk.MaxSamples {
		return 0
	}
	if interval, even := chunk.Spacing(run.Times); even && w.At == nil && w.Grid.Step%interval == 0 {
		return int(min(w.Grid.Step/interval, int64(run.Len())))
	}
	return 0
}

// compute calls the kernel for the next steps, whose ranges hold work samples together.
func (s *slider) compute(run chunk.Samples, ranges []indexRange, work int, out []float64) error {
	s.kernel(run, ranges, s.step, out[:len(ranges)])
	if s.interrupted != nil {
		return s.interrupted
	}
	return s.env.worked(work + len(ranges))
}

// repeat fills out with the value of a pinned window, which it computes at the series' first step.
func (s *slider) repeat(run chunk.Samples, out []float64) error {
	if s.step == 0 {
		ranges, work := s.findRanges(run.Times, math.MaxInt64, 0, 1)
		if err := s.compute(run, ranges, work, out); err != nil {
			return err
		}
		s.pinned = out[0]
	}
	for i := range out {
		out[i] = s.pinned
	}
	s.step += len(out)
	return s.env.worked(len(out))
}

// An indexRange is the samples of one step, from lo up to but without hi. It may be empty.
type indexRange struct{ lo, hi int32 }

const rangesPerCall = 256

// findRanges returns the ranges of the next steps, at most limit, and how many samples they hold together.
func (s *slider) findRanges(times []int64, known int64, perStep, limit int) (_ []indexRange, work int) {
	start, end := s.reach(s.step)
	stride := s.Grid.Step
	if s.At != nil {
		stride = 0
	}
	if s.followsCalendar() {
		limit = 1 // there is no stride to the next
	}
	limit = min(limit, rangesPerCall)
	s.ranges = slices.Grow(s.ranges, limit)
	ranges := s.ranges[:limit]
	lo, moved := 0, 0
	hi, _ := slices.BinarySearch(times, end)
	for i := 0; i < len(ranges); i++ {
		if end > known || work > workPerReport {
			return ranges[:i], work
		}
		// Each end most likely moves as far as it did for the last step.
		before := hi
		lo, hi = firstAfter(times, start, lo, moved), firstAfter(times, end, hi, moved)
		ranges[i], moved = indexRange{int32(lo), int32(hi)}, hi-before
		repeats := 0
		// Among evenly spaced samples it does so for certain, away from the run's ends.
		if perStep > 0 && hi > 0 && hi < len(times) && times[0]-start <= times[1]-times[0] {
			repeats = max(min((len(times)-1-hi)/perStep, len(ranges)-1-i, workPerReport/(hi-lo+1)), 0)
			for range repeats {
				i, lo, hi = i+1, lo+perStep, hi+perStep
				ranges[i] = indexRange{int32(lo), int32(hi)}
			}
		}
		steps := int64(1 + repeats)
		start, end, work = start+steps*stride, end+steps*stride, work+(1+repeats)*(hi-lo)
	}
	return ranges, work
}

// firstAfter returns the index of the first time after t, which is from or more, and probably from+guess.
func firstAfter(times []int64, t int64, from, guess int) int {
	i := min(from+guess, len(times))
	for i > from && times[i-1] > t {
		i--
	}
	for i < len(times) && times[i] <= t {
		i++
	}
	return i
}

// skipTo passes the steps that end before a sample, which lies gap after the present step's end.
func (s *slider) skipTo(gap int64) {
	if s.At != nil {
		s.step = s.Grid.Steps
		return
	}
	if s.Grid.Months != 0 {
		s.step = max(s.step+1, s.Grid.after(s.end(s.step)+gap)-1)
		return
	}
	if s.followsCalendar() {
		gap = max(gap-2*calendar.Day, 1) // no change of the clocks is that large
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
	if err := s.env.worked(len(c.values)); err != nil {
		return err
	}
	return s.emit(c)
}

func (s *slider) endSeries() error {
	if !s.open {
		return nil
	}
	if s.selectsNewest() && s.env.Sparse != nil && !bytes.Equal(s.column.key, s.resumed) {
		if interval, isSparse := s.pace.end(s.window); isSparse {
			s.env.Sparse(milliseconds(interval))
		} else if s.pace.far.count > 0 {
			s.noteTail(s.pace.tailFrom(s.window))
		}
	}
	var err error
	if s.weigher != nil {
		err = s.weigher.endSeries()
	} else {
		_, err = s.slide(s.held, math.MaxInt64)
	}
	s.held.Reset()
	s.open = false
	if err != nil {
		return err
	}
	return s.flush()
}
