package promql

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/prometheus/common/model"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	loops "kestrelgrid.example/sluice/internal/model/vector"
)

// watchedTime is the least time of which a series must be seen to judge its pace: two readings of an hourly meter.
const watchedTime = 2 * 60 * 60 * 1000

// watchedAfter returns the time after which w's samples are read, if its look-back is to be checked.
func (w *window) watchedAfter() int64 {
	return min(w.lastUnneeded(0), w.end(w.Grid.Steps-1)-watchedTime)
}

// firstFrom returns the end of the first range that ends at t or later, or math.MaxInt64 if there is none.
func (w *window) firstFrom(t int64) int64 {
	step := 0
	if w.At == nil {
		step = w.Grid.after(t + w.Offset - 1)
	}
	if step == w.Grid.Steps || w.end(step) < t {
		return math.MaxInt64
	}
	return w.end(step)
}

// A pace tells a series that is too sparse for a selector's look-back from one that only has outages.
//
// Say a meter reports at 10:07 and 10:22, and the look-back is 5 minutes. The step at 10:15 misses it, when its
// sample is 8 minutes old. That is less than its interval, so nothing was wrong with the meter.
type pace struct {
	seen    bool
	last    int64 // the newest sample's time
	isStale bool  // that sample ends the series
	// near and far count the gaps between samples that the look-back bridges, and those that it does not.
	near int
	far  farGaps
	// interval is the shortest far gap, and age the least age of a sample at a step that missed it. Zero is none.
	interval, age int64
	// usualGap is the last far gap that was about as short as interval, and usualFrom is when it began.
	usualGap, usualFrom int64
	// streak finds a meter that was slow for only a part of the range, which most of its gaps would hide.
	streak streak
}

// A streak is far gaps that follow each other, and are about as long as the first.
type streak struct {
	interval int64
	gaps     int
	hasMiss  bool
}

// minStreak gaps are a pace. Two may be an outage in which the meter came back for one reading.
const minStreak = 3

// add reports whether the series has kept its pace, and still missed a step.
func (s *streak) add(gap int64, hasMiss bool) (isSparse bool) {
	if jitter := s.interval / 8; gap < s.interval-jitter || gap > s.interval+jitter {
		*s = streak{interval: gap}
	}
	s.gaps, s.hasMiss = s.gaps+1, s.hasMiss || hasMiss
	return s.gaps >= minStreak && s.hasMiss
}

// add returns the longest interval of a streak that is too sparse, or 0.
func (p *pace) add(w *window, run chunk.Samples) (sparse int64) {
	gaps := run.Len() - 1
	if gaps > 0 && run.Times[gaps]-run.Times[0] <= int64(gaps)*(w.Range/2) && !mayHoldStreak(run.Times, w.Range) {
		// Most of its gaps are near, as in almost all series, which therefore need not be counted.
		p.near, p.seen, p.streak = p.near+gaps, false, streak{}
		run = run.Slice(gaps, gaps+1)
	}
	if run.Len() > 2 && longestGap(run.Times) <= w.Range { // as with a look-back that just covers a slow meter's interval
		sparse = p.add(w, run.Slice(0, 1))
		p.near, p.streak, p.last, p.isStale = p.near+gaps, streak{}, run.Times[gaps], series.IsStale(run.Values[gaps])
		return sparse
	}
	for i, t := range run.Times {
		switch gap := t - p.last; {
		case !p.seen:
		case gap <= w.Range:
			p.near, p.streak = p.near+1, streak{}
		default:
			p.far.add(p.last, t)
			if p.interval = min(cmp.Or(p.interval, gap), gap); gap <= p.interval+p.interval/8 {
				p.usualGap, p.usualFrom = gap, p.last
			}
			if p.streak.add(gap, p.noteMiss(w, t)) {
				sparse = max(sparse, p.streak.interval)
			}
		}
		p.seen, p.last, p.isStale = true, t, series.IsStale(run.Values[i])
	}
	return sparse
}

func longestGap(times []int64) int64 {
	_, longest := loops.DeltaRange(times[1:], times[0], 0)
	return longest
}

// mayHoldStreak looks at every few times, which for a series that reports often lie less than two far gaps apart.
func mayHoldStreak(times []int64, lookback int64) bool {
	const stride = 8
	for i := 0; i < len(times); i += stride {
		if times[min(i+stride, len(times)-1)]-times[i] > 2*lookback {
			return true
		}
	}
	return false
}

// noteMiss looks for a step that the newest sample is too old for, before the next sample.
func (p *pace) noteMiss(w *window, next int64) (found bool) {
	missed := w.firstFrom(p.last + w.Range)
	if found = missed < next && !p.isStale; found {
		p.age = min(cmp.Or(p.age, missed-p.last), missed-p.last)
	}
	return found
}

// end reports whether the series missed steps although it kept its pace, and the least that its interval can be.
func (p *pace) end(w *window) (interval int64, isSparse bool) {
	if p.near > p.far.count {
		return 0, false
	}
	p.noteMiss(w, math.MaxInt64)
	if p.far.count > 0 {
		return p.interval, p.age > 0 && p.age < p.interval
	}
	// A lone sample counts if no step has it, and if a neighbour within the look-back would have been read.
	return p.age, p.age > 0 && w.firstFrom(p.last) >= p.last+w.Range && p.last-w.watchedAfter() > w.Range
}

// NoteSparse takes what Env.Sparse was told, on any node.
func (p *Plan) NoteSparse(interval time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sparse = max(p.sparse, interval)
}

// SparseInterval returns the longest interval of the series that have missed steps for want of look-back, or 0.
func (p *Plan) SparseInterval() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.sparse
}

// ExportWarnings returns, for a result that has ended, why it may not be what its user meant. It accepts nil.
func (p *Plan) ExportWarnings() []string {
	if p == nil || p.SparseInterval() == 0 {
		return nil
	}
	if p.hasAnchors {
		return []string{fmt.Sprintf("steps or ranges of matching series leave out some of the time: their samples "+
			"lie up to %v apart, and a step looks only %v beyond its range; set --lookback (lookback_delta) to their longest silence",
			model.Duration(p.SparseInterval()), model.Duration(milliseconds(p.lookback)))}
	}
	if p.isTimeWeighted {
		return []string{fmt.Sprintf("the means of matching series leave out some of the time: most of their samples "+
			"lie %v or more apart, and each holds for only %v; set --lookback (lookback_delta) to their longest silence",
			model.Duration(p.SparseInterval()), model.Duration(milliseconds(p.lookback)))}
	}
	return []string{fmt.Sprintf("matching series are left out at some or all steps: their samples "+
		"lie %v or more apart, and a step looks back only %v; set --lookback (lookback_delta) to their interval",
		model.Duration(p.SparseInterval()), model.Duration(milliseconds(p.lookback)))}
}
