package store

import (
	"math"
	"slices"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/model/vector"
	"kestrelgrid.example/sluice/internal/storage/store/verdict"
)

// newestTimes bounds, for each series, the time of its newest sealed sample. A sample that is
// later needs no check against the segments that the bounds cover. That spares live writes the
// disk, also when a seal falls in the middle of a minute or one series runs far ahead.
//
// A bound may be too high, so it is rounded up to a second, and series share bounds if memory is short.
type newestTimes struct {
	seconds []uint32 // by number, modulo their count, which is a power of two
	shared  bool     // a number has been raised that is no less than that count
	bytes   atomic.Int64
}

// grow makes room for the numbers below next, as far as MaxBytes allows.
func (n *newestTimes) grow(next uint64, maxBytes int64) {
	if len(n.seconds) == 0 {
		n.seconds = make([]uint32, 1)
	}
	times := 1
	for size := int64(len(n.seconds)); uint64(size) < next && 2*size*4 <= maxBytes; size *= 2 {
		times *= 2
	}
	if size := len(n.seconds); times > 1 {
		n.seconds = slices.Repeat(n.seconds, times)
		if !n.shared { // or the new series would inherit the bound of one that runs ahead
			clear(n.seconds[size:])
		}
	}
	n.bytes.Store(4 * int64(len(n.seconds)))
}

func (n *newestTimes) at(number uint64) *uint32 { return &n.seconds[number&uint64(len(n.seconds)-1)] }

// warm loads the bounds of a group of series into the processor's cache.
func (n *newestTimes) warm(numbers []uint64) {
	if len(n.seconds) == 0 {
		return
	}
	var bounds [verdict.GroupItems]*byte
	for i, number := range numbers {
		bounds[i] = vector.FirstByte(n.at(number))
	}
	vector.Touch(bounds[:len(numbers)])
}

func (n *newestTimes) raise(number uint64, t int64) {
	n.shared = n.shared || number >= uint64(len(n.seconds))
	bound := n.at(number)
	*bound = max(*bound, uint32(min(max(t+999, 0)/1000, math.MaxUint32)))
}

// before reports whether the series' covered samples are surely all before t.
func (n *newestTimes) before(number uint64, t int64) bool {
	if len(n.seconds) == 0 {
		return true
	}
	bound := *n.at(number)
	return bound < math.MaxUint32 && int64(bound)*1000 < t
}
