package replica

import (
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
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
