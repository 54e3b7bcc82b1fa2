package replica

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestAPairRecoversThroughTheReplicaThatItHasFenced(t *testing.T) {
	knownbug.Expect(t, "never ready", func(t *testing.T) {
		inShardLedByA(t, 1, func(s *shard) {
			s.crash(C)
			s.await("fenced", func() bool { return s.fencedByAny() == C })
			s.crash(A, B)
			s.cut(s.machines[A].node, s.machines[B].node)
			s.start(A, B, C)
			s.awaitReady(A)
			s.requireWritable()
		})
	})
}
