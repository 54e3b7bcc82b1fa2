package promql

import (
	"kestrelgrid.example/sluice/internal/promql/aggregate"
)

// subtotalBytes is the memory at which a worker's subtotals are full. That is 80 sums of a day's minutes.
const subtotalBytes = 2 << 20

// Subtotals are the partial aggregates of the series that one worker has computed.
//
// A worker that passed on each column would leave all additions to the stream's one goroutine, and on another core
// than that which has the values in its cache. So it adds them up itself, over many batches, and hands in
// only the sums: when they are full, and at the end. Partials combine in any order, so the result is the same.
type subtotals struct {
	layout *layout
	// tail ends in add.
	tail *stageTail
	// handIn takes a partial at its position, and may change it.
	handIn func(position []byte, sums *aggregate.Partial) error

	byPosition map[string]*aggregate.Partial
	bytes      int
	position   []byte
}

const (
	// maxSubtotalResults limits the columns that joins make of one, all of which a worker takes even if the first fills it.
	maxSubtotalResults = 16
	// resultBytes covers the partial of one such column, with a long key.
	resultBytes = 128 << 10
)

// subtotalMemory returns what a worker needs to keep subtotals of s, or 0 if it cannot.
func (s *stage) subtotalMemory() int64 {
	relabels, results := s.allRelabels(), s.mostResults(maxSubtotalResults+1)
	if s.Layout.Reducer == aggregate.Unique || !areCheap(relabels) || results > maxSubtotalResults {
		return 0
	}
	bytes := int64(subtotalBytes + results*resultBytes)
	for _, r := range relabels {
		bytes += r.Bytes
	}
	return bytes
}

// newSubtotals takes a worker's env, which counts no memory, so nothing is to be closed.
func newSubtotals(env *Env, of *stage, handIn func([]byte, *aggregate.Partial) error) *subtotals {
	s := &subtotals{layout: &of.Layout, handIn: handIn, byPosition: make(map[string]*aggregate.Partial)}
	s.tail = of.newTail(env, s.add)
	return s
}

func (s *subtotals) isFull() bool { return s.bytes >= subtotalBytes }

func (s *subtotals) add(c column) error {
	if isBlank(c.values) {
		return nil
	}
	s.position = s.layout.position(s.position[:0], c)
	sums := s.byPosition[string(s.position)]
	if sums == nil {
		sums = new(aggregate.Partial)
		sums.Reset(len(c.values))
		s.byPosition[string(s.position)] = sums
		s.bytes += entryBytes + len(s.position)
	}
	s.bytes -= sums.Bytes()
	err := sums.Add(s.layout.Reducer, c.values)
	s.bytes += sums.Bytes()
	return err
}

// flush hands in all partials, and forgets them. It runs on the stream's goroutine.
func (s *subtotals) flush() error {
	for position, sums := range s.byPosition {
		s.position = append(s.position[:0], position...)
		if err := s.handIn(s.position, sums); err != nil {
			return err
		}
	}
	clear(s.byPosition)
	s.bytes = 0
	return nil
}
