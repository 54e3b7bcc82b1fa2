package promql

import (
	"math"
	"time"
)

// A series is judged sparse by most of its gaps in the whole range. So a meter that has slowed down passes in a long range,
// and is sparse in one that begins later. A cache that gives the steps of the first range to the second would lose that warning.
//
// So a query also finds its sparse tail: the longest time up to its end that may be judged sparse by itself. A range that
// begins before that tail is sure to get no warning. A meter with a short outage has a short tail, or none.

// farGaps are the gaps between one series' samples that the look-back does not bridge.
type farGaps struct {
	count        int
	millis, last int64 // their length together, and the end of the last
}

func (g *farGaps) add(from, to int64) { g.count, g.millis, g.last = g.count+1, g.millis+to-from, to }

// tailFrom returns the earliest start of a range in which the series may have no more near gaps than far ones.
// It reports false if there is no such range. No near gap is longer than the look-back.
func (g farGaps) tailFrom(newest, lookback int64) (from int64, hasTail bool) {
	nearTime := int64(g.count) * lookback
	return newest - g.millis - nearTime - lookback, g.count > 0 && newest-g.last <= nearTime
}

// tailFrom is farGaps.tailFrom for a series that end has not found sparse.
func (p *pace) tailFrom(w *window) (from int64, hasTail bool) {
	p.noteMiss(w, math.MaxInt64)
	from, hasTail = p.far.tailFrom(p.last, w.Range)
	if p.usualGap <= p.age { // no range with that gap in it misses a step at the series' pace
		from = max(from, p.usualFrom)
	}
	return from, hasTail && p.age > 0
}

// noteTail reports a series that may be sparse from some time on.
func (s *slider) noteTail(from int64, hasTail bool) {
	if hasTail && s.env.SparseTail != nil {
		s.env.SparseTail(milliseconds(max(s.end(s.Grid.Steps-1)-from, 1)))
	}
}

// NoteSparseTail takes what Env.SparseTail was told, on any node.
func (p *Plan) NoteSparseTail(tail time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sparseTail = max(p.sparseTail, tail)
}

// SparseTail returns the length of the range's sparse tail, or 0 if it has none.
func (p *Plan) SparseTail() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.sparseTail
}
