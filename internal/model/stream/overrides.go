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
	shards := slices.Concat(o.Shards, other.Shards)
	slices.Sort(shards)
	return Overrides{slices.Compact(shards), max(o.Last, other.Last)}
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
