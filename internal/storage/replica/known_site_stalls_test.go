package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/write"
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

func TestASiteThatHasJustReturnedStandsInQuickly(t *testing.T) {
	long.Only(t)
	knownbug.Expect(t, slowStandIn, func(t *testing.T) { requireQuickStandIn(t, 0) })
}

func TestASiteThatReturnedSecondsAgoStandsInQuickly(t *testing.T) {
	long.Only(t)
	requireQuickStandIn(t, 8*time.Second)
}

const slowStandIn = "writes waited too long for the site that has returned"

// requireQuickStandIn has the site that leads the map return from a power cut, and a second site die after the gap.
// There is next to nothing to catch up with, so all shards must take writes within 5 s.
func requireQuickStandIn(t *testing.T, gap time.Duration) {
	const shards = 12
	for seed := uint64(0); seed < 3 && !t.Failed(); seed++ {
		o := options{seed: seed, syncTime: 5 * time.Millisecond, healAfter: time.Hour, hasSites: true, growth: growth{shards, shards}}
		inShard(t, o, func(s *shard) {
			for _, m := range s.machines {
				s.setDistance(m.node, 10*time.Millisecond)
			}
			time.Sleep(30 * time.Second) // for the map to move to its nine placers
			powerOn := s.powerOffStorageIn("x")
			s.await("fenced in every shard", func() bool {
				return !slices.ContainsFunc(s.all()[:shards*raft.Size], func(i int) bool { return s.live(i) != nil && s.status(i).Fenced == "" })
			})
			powerOn()
			time.Sleep(gap)
			s.powerOffStorageIn("y")

			var batch []write.Series
			for i := range 10 * shards {
				batch = append(batch, point{fmt.Sprint("meter", i), daysAgo(0)}.with(1))
			}
			began := time.Now()
			s.await("saved", func() bool {
				_, err := s.writers[0].Write(s.t.Context(), batch)
				return err == nil
			})
			if took := time.Since(began); took > 5*time.Second {
				s.t.Errorf("%s: %v", slowStandIn, took)
			}
		})
	}
}

// powerOffStorageIn crashes the storage nodes of a site. Calls to them get no answer, not even a refusal.
func (s *shard) powerOffStorageIn(site string) (powerOn func()) {
	isDark := func(n *topology.Node) bool { return n.Role == topology.Storage && n.Rack == site }
	machines := slices.DeleteFunc(s.all(), func(i int) bool { return !isDark(s.machines[i].node) })
	s.crash(machines...)
	lift := s.impose(false, func(r route) bool { return isDark(r.from) || isDark(r.to) })
	return func() {
		lift()
		s.start(machines...)
	}
}
