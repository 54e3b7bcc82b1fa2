package replica

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/long"
)

// C never stops, and reaches both of the others throughout.
func TestReplicasRestartAtBothEndsOfACutLink(t *testing.T) {
	long.Only(t)
	knownbug.Expect(t, twoSoundReplicasWait, func(t *testing.T) {
		inShardLedByA(t, 1, func(s *shard) {
			s.cut(s.machines[A].node, s.machines[B].node)
			s.await("led by C", func() bool { return s.leading() == C })
			s.crash(A, B)
			s.start(A, B)
			s.requireWritable()
		})
	})
}
