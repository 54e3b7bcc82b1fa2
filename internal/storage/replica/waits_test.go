package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/write"
)

func TestASlowLinkBesideAFenceHoldsUpNoWrite(t *testing.T) {
	knownbug.Expect(t, "two sound replicas have waited for the slow one", func(t *testing.T) {
		for _, fence := range []bool{false, true} {
			inShard(t, options{}, func(s *shard) {
				s.save(x.with(1))
				_, slow, paused := s.leader()
				if fence {
					s.isolate(paused)
					s.awaitFence(paused)
				}
				s.setDistance(s.machines[slow].node, 2*time.Second)
				s.healAll()
				began := time.Now()
				_, err := s.writers[0].Write(s.t.Context(), []write.Series{y.with(2)})
				switch took := time.Since(began); {
				case err == nil && took <= 3*time.Second:
				case fence:
					s.t.Errorf("two sound replicas have waited for the slow one: %v, %v", took, err)
				default:
					t.Fatalf("without a fence, a write takes %v: %v", took, err)
				}
			})
		}
	})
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
