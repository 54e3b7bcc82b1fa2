package salvage

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

// Nothing that is left tells this write from one that was refused. See TestASalvageSavesNoUnrecordedRefusalInALostChunk.
func TestASalvageKeepsTheConfirmedWritesOfVersion4(t *testing.T) {
	knownbug.Expect(t, "a confirmed sample is lost", func(t *testing.T) {
		inShard(t, func(s *shard) {
			s.writeDay()
			late := at(0, 3*minute+1)
			s.write(values{late: 7}, false)
			seed := s.withoutFirstChunk()
			if s.salvage(seed, s.config(seed, s.withoutFirstChunk()))[late] != 7 {
				s.t.Error("a confirmed sample is lost")
			}
		})
	})
}
