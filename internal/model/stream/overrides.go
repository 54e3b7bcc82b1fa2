package stream

import (
	"math"
	"slices"
	"sync"
)

// Overrides names the shards that a stream has read from a time before an operator accepted a loss there.
type Overrides struct {
	Shards []int `json:"shards,omitempty"` // in rising order
	// Last is the time of the latest of those overrides, in milliseconds, or Undated.
	Last int64 `json:"last_ms,omitempty"`
}

// Undated stands for the time of an override that no disk knows. Any time may lie before it.
const Undated = math.MaxInt64

// With returns the union of o and other, and changes neither.
func (o Overrides) With(other Overrides) Overrides {
	return Overrides{UnionOfShards(o.Shards, other.Shards), max(o.Last, other.Last)}
}

// An OverrideSet gathers Overrides from any goroutine.
type OverrideSet struct {
	mu  sync.Mutex
	all Overrides
}

// Add accepts a nil set, which keeps nothing.
func (s *OverrideSet) Add(more Overrides) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = s.all.With(more)
}

// All returns what has been added so far.
func (s *OverrideSet) All() Overrides {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.all
}

// A ShardSet gathers shards from any goroutine.
type ShardSet struct {
	mu  sync.Mutex
	all []int
}

// Add puts some shards into the set.
func (s *ShardSet) Add(shards []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = UnionOfShards(s.all, shards)
}

// All returns the shards so far, in rising order. Later calls of Add do not change the list.
func (s *ShardSet) All() []int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.all
}

// UnionOfShards returns the shards of both lists, in rising order, and changes neither.
func UnionOfShards(a, b []int) []int {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
