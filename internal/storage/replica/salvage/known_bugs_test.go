package salvage

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestASalvageKeepsTheSamplesOfADoubtedSeries(t *testing.T) {
	knownbug.Expect(t, "the seed shows 0 samples, and not 2", func(t *testing.T) {
		inShard(t, func(s *shard) {
			s.writeDay()
			s.write(values{at(meters, 0): 666, at(meters+1, 0): 2}, false)
			s.write(values{at(meters, 0): 1}, true)
			seed := s.withoutKeys()
			s.expect(s.salvage(seed, s.config(seed, newReplica(s.t))), isOfTheFirstTable)
		})
	})
}
