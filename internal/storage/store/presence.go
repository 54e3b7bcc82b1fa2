package store

import (
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// presence says on which days a series may have samples, in those segments that it has listed. A backfill in
// random order has no use for newestTimes, but a sample for a day that is still empty needs no check either.
//
// It takes a bit for each series on each day, so it lists a segment only once lookups have cost as much as that
// takes, and forgets all when the store is idle. It belongs to Apply.
type presence struct {
	days  map[uint64][]uint64 // by dayNumber, a bit for each number
	bytes atomic.Int64
	// round is what a segment's listedIn must be for it to count.
	round uint64

	of       *checkpoint
	unlisted []*segmentFile // in that checkpoint
}

// dayOverheadBytes is what a day takes in the map.
const dayOverheadBytes = 64

func (p *presence) reset() {
	p.days, p.of, p.unlisted = nil, nil, nil
	p.bytes.Store(0)
	p.round++
}

func (p *presence) lists(f *segmentFile) bool { return p.days != nil && f.listedIn.Load() == p.round }

// isEmpty reports whether span lies in one day, on which no listed segment has a sample of the series.
func (p *presence) isEmpty(number uint64, span piece.Range) bool {
	if p.days == nil || dayNumber(span.Start) != dayNumber(span.End) {
		return false
	}
	bits := p.days[dayNumber(span.Start)]
	return number/64 >= uint64(len(bits)) || bits[number/64]>>(number%64)&1 == 0
}

// unlistedIn returns the segments of c that p says nothing of.
func (p *presence) unlistedIn(c *checkpoint) []*segmentFile {
	if p.of != c {
		p.of, p.unlisted = c, where(c.Segments, func(f *segmentFile) bool { return !p.lists(f) })
	}
	return p.unlisted
}

// list adds a segment, unless p would then hold more than maxBytes.
func (p *presence) list(f *segmentFile, maxBytes int64) error {
	if p.days == nil {
		p.reset() // so that no segment is of this round
		p.days = make(map[uint64][]uint64)
	}
	words, fits := int(f.LastNumber/64+1), true
	err := f.open().Newest(func(number uint64, t int64) {
		bits := p.days[dayNumber(t)]
		if len(bits) < words {
			growth := int64(8 * (words - len(bits)))
			if bits == nil {
				growth += dayOverheadBytes
			}
			if fits = fits && p.bytes.Load()+growth <= maxBytes; !fits {
				return
			}
			grown := make([]uint64, words)
			copy(grown, bits)
			bits, p.days[dayNumber(t)] = grown, grown
			p.bytes.Add(growth)
		}
		bits[number/64] |= 1 << (number % 64)
	})
	if err == nil && fits {
		f.listedIn.Store(p.round)
		p.of = nil
	}
	return err
}

// listedTogether returns the round in which all inputs were listed, which then holds for what they are merged into.
func listedTogether(inputs []*segmentFile) uint64 {
	round := inputs[0].listedIn.Load()
	for _, f := range inputs {
		round = min(round, f.listedIn.Load())
	}
	return round
}

// listIfWorthwhile follows a lookup that has read the segments of span in vain.
func (w *writer) listIfWorthwhile(span piece.Range) error {
	s, p := w.store, &w.store.machine.presence
	for _, f := range p.unlistedIn(w.view.checkpoint) {
		if !f.Times.Overlaps(span) || f.damaged.Load() {
			continue
		}
		if f.misses++; f.misses < f.Fragments/64+8 {
			continue
		}
		f.misses = 0
		if err := p.list(f, p.bytes.Load()+s.budget.indexes()-s.indexBytes(w.view)); err != nil {
			return err
		}
	}
	return nil
}
