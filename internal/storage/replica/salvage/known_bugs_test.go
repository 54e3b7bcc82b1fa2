package salvage

import (
	"math"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/storage/store"
)

const dropsSoundSamples = "the salvage has dropped a sound sample"

func (s *shard) requireKept(got values, p point) {
	if _, isKept := got[p]; !isKept {
		s.t.Error(dropsSoundSamples)
	}
}

func TestASalvageOfLostKeysKeepsTheNewSeriesOfItsLog(t *testing.T) {
	knownbug.Expect(t, dropsSoundSamples, func(t *testing.T) {
		inShard(t, func(s *shard) {
			s.writeDay()
			s.write(values{at(0, minute): 3}, true)
			s.write(values{at(meters, 0): 1}, false)
			seed := s.restart(s.replicaAt(1, 1))
			seed.damage(seed.files(".table")[0], 0, math.MaxInt)
			seed.scrub()
			s.requireKept(s.salvage(seed, s.config(seed, newReplica(s.t))), at(meters, 0))
		})
	})
}

func TestASalvageThatUndoesAMendKeepsTheSoundChunks(t *testing.T) {
	knownbug.Expect(t, dropsSoundSamples, func(t *testing.T) {
		inShard(t, func(s *shard) {
			s.writeDay()
			s.write(values{at(0, minute): 3}, true)
			seed := s.withoutFirstChunk()
			seed.scrub()
			check(seed.Mend(s.t.Context(), store.MendOptions{Peers: []store.Peer{s.replicaAt(2)}, PageBytes: 1 << 20}))
			s.log = s.log[:1]
			cfg := s.config(seed)
			cfg.Committed = 1
			s.requireKept(s.salvage(seed, cfg), at(meters-1, 0))
		})
	})
}
