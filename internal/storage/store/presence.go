package store

import (
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// presence says on which days a series may have samples, in those segments that it has listed. A backfill in
// random order has no use for newestTimes, but a sample for a day that is still empty needs no check either.
//
// It takes a bit for each series on each day, and forgets all when the store is idle. It is a part of a sealedIndex.
type presence struct {
	days  map[uint64][]uint64 // by DayNumber, a bit for each number
	bytes atomic.Int64
	// round is what a segment's ListedIn must be for it to count.
	round uint64
}

// dayOverheadBytes is what a day takes in the map.
const dayOverheadBytes = 64

func (p *presence) reset() {
	p.days = nil
	p.bytes.Store(0)
	p.round++
}

func (p *presence) lists(f *version.SegmentFile) bool {
	return p.days != nil && f.ListedIn.Load() == p.round
}

// isEmpty reports whether span lies in one day, on which no listed segment has a sample of the series.
func (p *presence) isEmpty(number uint64, span piece.Range) bool {
	if p.days == nil || version.DayNumber(span.Start) != version.DayNumber(span.End) {
		return false
	}
	bits := p.days[version.DayNumber(span.Start)]
	return number/64 >= uint64(len(bits)) || bits[number/64]>>(number%64)&1 == 0
}

// begin returns the round in which a segment would now be listed.
func (p *presence) begin() uint64 {
	if p.days == nil {
		p.reset() // so that no segment is of this round
		p.days = make(map[uint64][]uint64)
	}
	return p.round
}

// add notes a fragment of a segment whose numbers end with last, unless p would then hold more than MaxBytes.
func (p *presence) add(number uint64, t int64, last uint64, maxBytes int64) (fits bool) {
	bits := p.days[version.DayNumber(t)]
	if words := int(last/64 + 1); len(bits) < words {
		growth := int64(8 * (words - len(bits)))
		if bits == nil {
			growth += dayOverheadBytes
		}
		if p.bytes.Load()+growth > maxBytes {
			return false
		}
		grown := make([]uint64, words)
		copy(grown, bits)
		bits, p.days[version.DayNumber(t)] = grown, grown
		p.bytes.Add(growth)
	}
	bits[number/64] |= 1 << (number % 64)
	return true
}
