package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// returnBesideHalfAPair has C come back after B, one of the pair that went on without it, has died.
func (s *shard) returnBesideHalfAPair() {
	s.save(x.with(1))
	s.crash(C)
	s.awaitFence(C)
	time.Sleep(10 * time.Second) // the placers become a pair too
	s.crash(B)
	s.start(C)
}

func TestAReplicaThatReturnsStandsInOnThreeMachines(t *testing.T) {
	knownbug.Expect(t, twoSoundReplicasWait, func(t *testing.T) {
		inShard(t, options{hasThreeMachines: true}, func(s *shard) {
			s.returnBesideHalfAPair()
			s.requireWritable()
		})
	})
}

func TestAReplicaThatReturnsIsReadOnThreeMachines(t *testing.T) {
	inShard(t, options{hasThreeMachines: true}, func(s *shard) {
		s.returnBesideHalfAPair()
		s.expect(values{x: 1}, A, C)
		if !mayUnite(A, C, s.read(A, 0).standing, s.read(C, 0).standing) {
			s.t.Error("no leaf would read the two together")
		}
		s.overrideOnceBlocked(C)
		s.requireWritable()
	})
}

func TestARestartBesideADeadReplicaNeedsNoMapOnThreeMachines(t *testing.T) {
	inShard(t, options{hasThreeMachines: true}, func(s *shard) {
		s.restartBesideADeadReplicaWithoutTheMap()
		s.requireWritable()
	})
}

func TestARestartBesideADeadReplicaNeedsNoMap(t *testing.T) {
	knownbug.Expect(t, twoSoundReplicasWait, func(t *testing.T) {
		inShard(t, options{}, func(s *shard) {
			s.restartBesideADeadReplicaWithoutTheMap()
			s.requireWritable()
		})
	})
}

func (s *shard) restartBesideADeadReplicaWithoutTheMap() {
	s.save(x.with(1))
	s.crash(C)
	s.awaitFence(C)
	s.cutMap()
	s.crash(A)
	s.start(A)
}

func TestAReplicaThatCannotStandInNamesTheMap(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.cutMap()
		s.returnBesideHalfAPair()
		time.Sleep(time.Minute)
		if said := s.machines[C].replica.Status().Waiting; !strings.Contains(said, "a quorum of the map") || strings.Contains(said, "only copy") {
			s.t.Errorf("it says: %s", said)
		}
	})
}

// overrideBesideB gives up B, which is one of a fixed pair and only cut off, and saves y without it.
// A then stops, and gets its disk from before.
func (s *shard) overrideBesideB() {
	s.save(x.with(1))
	s.crash(C)
	s.awaitFence(C)
	time.Sleep(10 * time.Second) // the placers become a pair too
	before := s.backup(A)
	s.isolate(B)
	s.start(C)
	s.overrideOnceBlocked(C)
	s.awaitReady(A, C)
	s.save(y.with(2))
	s.restore(A, before)
	s.healAll()
}

const servesEndedHistory = "A and B serve an ended history"

// startAWithout starts A beside B, and requires that no reader of the two misses y. They reach none of some nodes.
func (s *shard) startAWithout(absent ...*topology.Node) {
	s.impose(false, func(r route) bool { return slices.Contains(absent, r.from) != slices.Contains(absent, r.to) })
	s.cutMap() // or it would be a race with the map's answer
	s.cut(s.machines[B].node, s.machines[C].node)
	s.start(A)
	for range 1000 {
		time.Sleep(10 * time.Millisecond)
		if a, b := s.read(A, 0), s.read(B, 0); a != nil && b != nil && mayUnite(A, B, a.standing, b.standing) && a.values[y]+b.values[y] == 0 {
			s.t.Fatal(servesEndedHistory)
		}
	}
}

func TestAGivenUpReplicaVouchesInVainBesideTheThird(t *testing.T) {
	inShard(t, options{hasThreeMachines: true}, func(s *shard) {
		s.overrideBesideB()
		s.setDistance(s.machines[C].node, 100*time.Millisecond)
		s.startAWithout(s.topology.Tier(1)...)
	})
}

func TestAGivenUpReplicaVouchesInVainBesideARoot(t *testing.T) {
	inShard(t, options{hasThreeMachines: true}, func(s *shard) {
		s.overrideBesideB()
		s.setDistance(s.topology.Tier(1)[0], 100*time.Millisecond)
		s.startAWithout(s.machines[C].node)
	})
}

func TestAGivenUpReplicaVouchesForNoOldDisk(t *testing.T) {
	knownbug.Expect(t, servesEndedHistory, func(t *testing.T) {
		inShard(t, options{hasThreeMachines: true}, func(s *shard) {
			s.overrideBesideB()
			s.startAWithout(s.machines[C].node, s.topology.Tier(1)[0])
		})
	})
}
