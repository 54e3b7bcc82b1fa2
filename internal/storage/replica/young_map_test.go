package replica

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/write"
)

// The three founders keep the map until it has moved to four placers, and they cannot outlast a death and an empty disk.
// On a busy machine that move can take longer than a fence, so the cluster may not pass for ready before it.
func TestANewClusterOutlastsTwoFaultsInTurnOnceItIsReady(t *testing.T) {
	long.Only(t)
	for _, rootDelay := range []time.Duration{0, 50 * time.Millisecond, 150 * time.Millisecond, 300 * time.Millisecond, 450 * time.Millisecond} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(rootDelay, "-", seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s := newShard(t, options{seed: seed, syncTime: 20 * time.Millisecond})
					defer s.close()
					s.setDistance(s.topology.Tier(1)[0], rootDelay)
					s.start(A, B, C)
					s.awaitEvery(time.Millisecond, "ready", func() bool {
						return s.areReady(s.all()) && !slices.ContainsFunc(s.machines, (*machine).lacksMap)
					})
					_, err := s.writers[1].Write(t.Context(), []write.Series{x.with(1)})
					s.must(err)
					s.crash(A)
					s.live(B).Suspect(s.machines[A].node) // as the broken links of a killed process make them do
					s.live(C).Suspect(s.machines[A].node)
					s.awaitEvery(time.Millisecond, "fenced", func() bool { return s.status(B).Fenced != "" && s.status(C).Fenced != "" })
					s.crash(B)
					s.wipe(B)
					s.start(B)
					s.awaitReady(B)
					s.expect(values{x: 1}, B, C)
				})
			})
		}
	}
}
