package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/write"
)

func TestASlowLinkBesideAFenceHoldsUpNoWrite(t *testing.T) {
	for seed := range uint64(10) {
		inShard(t, options{seed: seed}, func(s *shard) {
			s.save(x.with(1))
			_, slow, paused := s.leader()
			if seed%5 != 4 {
				s.isolate(paused)
				s.awaitFence(paused)
			}
			s.setDistance(s.machines[slow].node, 2*time.Second)
			s.healAll()
			if took := s.save(y.with(2)); took > 3*time.Second {
				s.t.Errorf("two sound replicas have waited %v for the slow one", took)
			}
		})
	}
}

// Each answer that trickles through makes the pair look sound again.
func TestAPairsLeaderOnASlowLinkGivesWayToTheReplicaThatIsBack(t *testing.T) {
	long.Only(t)
	for seed := range uint64(10) {
		inShard(t, options{seed: seed}, func(s *shard) {
			s.save(x.with(1))
			slow, _, paused := s.leader()
			s.isolate(paused)
			s.awaitFence(paused)
			s.setDistance(s.machines[slow].node, time.Duration(4+seed)*100*time.Millisecond)
			s.healAll()
			if took := s.save(y.with(2)); took > 4*time.Second {
				s.t.Errorf("two sound replicas have waited %v for the slow one", took)
			}
		})
	}
}

func TestAWriteThatMeetsAStopAfterADeletionIsSaved(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		s.must(s.writers[1].Delete(s.t.Context(), deletion("other", 0, 0)))
		leader, _, _ := s.leader()
		arrive := s.impose(true, func(r route) bool { return r.method == wire.Write && r.to == s.machines[leader].node })
		outcome := make(chan error)
		go func() {
			_, err := s.writers[0].Write(s.t.Context(), []write.Series{y.with(2)})
			outcome <- err
		}()
		s.stop(leader)
		arrive()
		s.must(<-outcome)
	})
}
