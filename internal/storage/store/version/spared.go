package version

import (
	"sync/atomic"
)

// SparedSeries are known to be picked by no tombstone of a set. Finding that out takes a series' key, which costs
// more than the rest of a comparison. It has a bit for each of the newest numbers, and is safe for concurrent use.
type SparedSeries struct {
	First uint64
	Words []atomic.Uint64
	// Lookups counts the keys that were read one at a time.
	Lookups atomic.Int64
}

// SparedIn returns those of s. The first call makes room for the series of v, as far as maxBytes allows.
func (s *TombstoneSet) SparedIn(v *View, maxBytes int64) *SparedSeries {
	if s.Spared.Load() == nil {
		_, next := v.Active.Series.Numbers()
		count := min(next, uint64(maxBytes)*8)
		s.Spared.CompareAndSwap(nil, &SparedSeries{First: next - count, Words: make([]atomic.Uint64, count/64+1)})
	}
	return s.Spared.Load()
}

// Has reports whether a series is known to be spared.
func (s *SparedSeries) Has(number uint64) bool {
	i := number - s.First
	return i/64 < uint64(len(s.Words)) && s.Words[i/64].Load()>>(i%64)&1 != 0
}

// Add notes that a series is spared.
func (s *SparedSeries) Add(number uint64) {
	if i := number - s.First; i/64 < uint64(len(s.Words)) {
		s.Words[i/64].Or(1 << (i % 64))
	}
}

// Bytes returns the set's memory. A nil set has none.
func (s *SparedSeries) Bytes() int64 {
	if s == nil {
		return 0
	}
	return 8 * int64(len(s.Words))
}
