package salvage

import (
	"context"
	"maps"
	"math"
	"testing"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
)

// writeDaysAfterALoss logs an earlier salvage, and then three days. It returns the entries of the days.
func (s *shard) writeDaysAfterALoss() (days []uint64) {
	s.append(store.LossCommand(1))
	for day := range int64(3) {
		samples := values{}
		for i := range meters * minutes {
			samples[at(i/minutes, day*chunk.Window+int64(i%minutes)*minute)] = math.Sqrt(float64(i + 2))
		}
		s.accept(samples)
		days = append(days, s.last())
	}
	return days
}

// severalChunks is the length of about five chunks of a day.
const severalChunks = 2000

// withoutStarts returns a replica that has lost so many bytes at the start of each segment.
func (s *shard) withoutStarts(bytes int, seals []uint64) *replica {
	r := s.restart(s.replicaAt(s.last(), seals...))
	for _, name := range r.files(".samples") {
		r.damage(name, 0, bytes)
	}
	r.scrub()
	return r
}

func isOfTheFirstMeter(p point) bool { return p.meter == at(0, 0).meter }

// Each day has lost its first chunk everywhere, and several more on the seed alone.
func TestASecondSalvageKeepsWhatAPeerHoldsOfEveryFile(t *testing.T) {
	for name, prepare := range map[string]func(s *shard, days []uint64) (seed *replica, committed uint64){
		"the peer is level": func(s *shard, days []uint64) (*replica, uint64) {
			return s.withoutStarts(severalChunks, days), s.last()
		},
		"the peer lacks a write in a damaged file": func(s *shard, _ []uint64) (*replica, uint64) {
			s.accept(values{at(meters-1, 1): 1})
			return s.withoutStarts(severalChunks, []uint64{s.last()}), s.last()
		},
		"the peer lacks an edit that may not be committed": func(s *shard, days []uint64) (*replica, uint64) {
			seed := s.withoutStarts(severalChunks, days)
			s.write(values{at(1, 5*chunk.Window): 1}, true)
			return seed, s.last() - 1
		},
	} {
		t.Run(name, func(t *testing.T) {
			inShard(t, func(s *shard) {
				days := s.writeDaysAfterALoss()
				peer := s.withoutStarts(1, days)
				seed, committed := prepare(s, days)
				cfg := s.config(seed, peer)
				cfg.Committed = committed
				s.expect(s.salvage(seed, cfg), isOfTheFirstMeter)
			})
		})
	}
}

// A watchedPeer notes the last entry that it is asked to have applied. A real peer waits for that entry.
type watchedPeer struct {
	repair.Peer
	wanted uint64
}

func (p *watchedPeer) Supply(ctx context.Context, w repair.Want, bytes int) (repair.Page, error) {
	p.wanted = max(p.wanted, w.Durable)
	return p.Peer.Supply(ctx, w, bytes)
}

func TestNoPeerIsAskedForTheEntryOfTheLoss(t *testing.T) {
	inShard(t, func(s *shard) {
		days := s.writeDaysAfterALoss()
		seed, peer := s.withoutStarts(severalChunks, days), &watchedPeer{Peer: s.withoutStarts(1, days)}
		must(seed.Apply(s.t.Context(), s.last()+1, store.LossCommand(1234))) // as an attempt that has failed leaves it
		check(seed.Flush(s.t.Context()))
		seed.damage(seed.files(".table")[0], 0, math.MaxInt)
		seed.scrub()
		if s.expect(s.salvage(seed, s.config(seed, peer)), isOfTheFirstMeter); peer.wanted > s.last() {
			s.t.Errorf("a peer that ends at entry %d is asked for entry %d", s.last(), peer.wanted)
		}
	})
}

// withoutSomeKeys returns a replica that has sealed at some entries, and has lost a few hundred bytes at some shares of each table.
func (s *shard) withoutSomeKeys(seals []uint64, shares ...float64) *replica {
	r := s.restart(s.replicaAt(s.last(), seals...))
	for _, name := range r.files(".table") {
		for _, share := range shares {
			r.damage(name, share, 300)
		}
	}
	r.scrub()
	return r
}

// readableKeys returns the series that a store's own salvage would keep.
func (s *shard) readableKeys(r *replica) values { return s.salvage(r, s.config(r)) }

// The seed has lost its whole table. The peers have lost keys and postings in one place that they share, and in others.
func TestASalvageKeepsEachKeyThatAnyStoreCanRead(t *testing.T) {
	inShard(t, func(s *shard) {
		for part := range 2 {
			samples := values{}
			for i := part; i < 8000; i += 2 {
				samples[at(i, 0)] = 1
			}
			s.accept(samples)
		}
		first := func() *replica { return s.withoutSomeKeys([]uint64{2}, .02, .06, .3, .4) }
		second := func() *replica { return s.withoutSomeKeys([]uint64{1, 2}, .02, .12, .3, .4) }
		want, other := s.readableKeys(first()), s.readableKeys(second())
		alone := max(len(want), len(other))
		if maps.Copy(want, other); len(want) <= alone || len(want) == len(s.leader.shown()) {
			s.t.Fatalf("the peers have %d series together, and one has %d", len(want), alone)
		}
		seed := s.replicaAt(2, 2)
		seed.damage(seed.files(".table")[0], 0, math.MaxInt)
		seed.scrub()
		s.expect(s.salvage(seed, s.config(seed, first(), second())), func(p point) bool { return want[p] == 0 })
	})
}

// The seed asks for a range of samples, in the middle of which its peer cannot read the keys.
func TestAPeersLostKeysEndNoSalvageOfSamples(t *testing.T) {
	inShard(t, func(s *shard) {
		samples := values{}
		for i := range 4000 {
			samples[at(i, 0)] = 1
		}
		s.accept(samples)
		peer := func() *replica { return s.withoutSomeKeys([]uint64{1}, .02, .3, .4) }
		want, seed := s.readableKeys(peer()), s.withoutStarts(math.MaxInt, []uint64{1})
		if len(want) == len(samples) {
			s.t.Fatal("the peer has lost no key")
		}
		s.expect(s.salvage(seed, s.config(seed, peer())), func(p point) bool { return want[p] == 0 })
	})
}

// The seed cannot tell whether a write of version 4 within its lost chunk was refused. A peer that has applied it can.
func TestASalvageKeepsTheWritesOfVersion4ThatAPeerHasApplied(t *testing.T) {
	inShard(t, func(s *shard) {
		s.writeDay()
		late := at(0, 3*minute+1)
		s.write(values{at(0, 3*minute): 666, late: 7}, false)
		seed, peer := s.withoutFirstChunk(), s.replicaAt(2, 1)
		peer.damage(peer.files(".samples")[0], 0, 1)
		s.expect(s.salvage(seed, s.config(seed, peer)), func(p point) bool { return isInFirstChunk(p) && p != late })
	})
}
