package promql

import (
	"kestrelgrid.example/sluice/internal/promql/aggregate"
)

// subtotalBytes is the memory at which a worker's subtotals are full. They then still fit a core's own cache.
const subtotalBytes = 1 << 20

// Subtotals are the partial aggregates of the series that one worker has computed.
//
// A worker that passed on each column would leave all additions to the stream's one goroutine, and on another core
// than that which has the values in its cache. So it adds them up itself, over many batches, and hands in
// only the sums: when they are full, and at the end. Partials combine in any order, so the result is the same.
type subtotals struct {
	layout   *layout
	relabels *relabeler
	// handIn takes a partial at its position, and may change it.
	handIn func(position []byte, sums *aggregate.Partial) error

	byPosition map[string]*aggregate.Partial
	bytes      int
	position   []byte
}

// canSubtotal reports whether s aggregates, and a worker has the memory to find a series' group.
func (s *stage) canSubtotal() bool {
	return s.Layout.Reducer != aggregate.Unique && areCheap(s.Relabels)
}

func newSubtotals(env *Env, s *stage, handIn func([]byte, *aggregate.Partial) error) *subtotals {
	return &subtotals{
		layout: &s.Layout, relabels: newRelabeler(env, s.Relabels), handIn: handIn,
		byPosition: make(map[string]*aggregate.Partial),
	}
}

func (s *subtotals) isFull() bool { return s.bytes >= subtotalBytes }

// add takes a column that has its stored series' labels.
func (s *subtotals) add(c column) (err error) {
	if c.key, err = s.relabels.apply(c.key); err != nil || isBlank(c.values) {
		return err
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
	err = sums.Add(s.layout.Reducer, c.values)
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
