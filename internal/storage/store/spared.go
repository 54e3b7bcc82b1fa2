package store

import (
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// sparedSeries are known to be picked by no tombstone of a set. Finding that out takes a series' key, which costs
// more than the rest of a comparison. It has a bit for each of the newest numbers, and is safe for concurrent use.
type sparedSeries struct {
	first uint64
	words []atomic.Uint64
	// lookups counts the keys that were read one at a time.
	lookups atomic.Int64
}

// sparedIn returns those of s. The first call makes room for the series of v, as far as maxBytes allows.
func (s *tombstoneSet) sparedIn(v *view, maxBytes int64) *sparedSeries {
	if s.spared.Load() == nil {
		_, next := v.active.series.Numbers()
		count := min(next, uint64(maxBytes)*8)
		s.spared.CompareAndSwap(nil, &sparedSeries{first: next - count, words: make([]atomic.Uint64, count/64+1)})
	}
	return s.spared.Load()
}

// surveySpared reads all keys of v's table in their order, which takes a fortieth of the time for each.
func (s *Store) surveySpared(v *view, onProgress func()) error {
	spared, finder := v.tombstones.spared.Load(), v.tombstones.pickAll()
	var (
		matched []*tombstone
		rows    int
	)
	return s.rowsOf(tableCursors(v.Tables, nil, numberRange{spared.first, segment.MaxNumber}, nil))(func(row table.Row) error {
		if matched = finder.appendMatches(matched[:0], row.Key); len(matched) == 0 {
			spared.add(row.Number)
		}
		if rows++; rows%1024 == 0 {
			onProgress()
		}
		return nil
	})
}

func (s *sparedSeries) has(number uint64) bool {
	i := number - s.first
	return i/64 < uint64(len(s.words)) && s.words[i/64].Load()>>(i%64)&1 != 0
}

func (s *sparedSeries) add(number uint64) {
	if i := number - s.first; i/64 < uint64(len(s.words)) {
		s.words[i/64].Or(1 << (i % 64))
	}
}

func (s *sparedSeries) bytes() int64 {
	if s == nil {
		return 0
	}
	return 8 * int64(len(s.words))
}
