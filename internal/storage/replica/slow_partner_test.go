package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/write"
)

// saveWithRetries repeats a write as a client would, for up to 30 s.
func (s *shard) saveWithRetries(batch ...write.Series) {
	s.t.Helper()
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		_, err := s.writers[0].Write(s.t.Context(), batch)
		if err == nil {
			return
		}
		if time.Since(began) > 30*time.Second {
			s.t.Fatalf("%s: %v", twoSoundReplicasWait, err)
		}
	}
}

// The follower answers every call too late. Its own calls arrive, and must not restart the leader's wait for a reseed.
func TestASlowLinkBesideAFenceAndASlowDiskStopsNoWrites(t *testing.T) {
	for seed := range uint64(3) {
		inShard(t, options{seed: seed}, func(s *shard) {
			s.save(x.with(1))
			leader, slow, paused := s.leader()
			s.isolate(paused)
			s.awaitFence(paused)
			s.machines[leader].faults.slowSync.Store(int64(300 * time.Millisecond))
			s.setDistance(s.machines[slow].node, callTimeout/2+100*time.Millisecond)
			s.healAll()
			s.saveWithRetries(y.with(2))
			s.saveWithRetries(point{"z", y.time}.with(3))
		})
	}
}
