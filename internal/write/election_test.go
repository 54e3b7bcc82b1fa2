package write

import (
	"context"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Followers give a leader up to 2 s for a ping once its links have flapped, and one late answer begins that anew.
func TestAWriteOutlastsAnElectionThatBeginsLate(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		f.mustSave(one(keyOf(0), 1, 1))
		f.change(0, func(s *fakeShard) { s.cutOff[0] = true })
		time.AfterFunc(patience, func() { f.change(0, func(s *fakeShard) { s.leader = wire.NoLeader }) })
		time.AfterFunc(patience+700*time.Millisecond, func() { f.change(0, func(s *fakeShard) { s.leader, s.term = 1, 2 }) })
		f.mustSave(one(keyOf(0), 2, 2))
	})
}

// An overloaded or paused server sends no probes, so it has not heard of a leader for long when the election begins.
func TestAWriteOutlastsAnElectionThatFollowsATimeWithoutProbes(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		f.mustSave(one(keyOf(0), 1, 1))
		f.probePacer.SetBurst(0)
		deposed := time.Now().Add(patience)
		f.intercept = func(_ context.Context, to *topology.Node, answer func() []byte) ([]byte, error) {
			if to.Replica == 0 {
				time.Sleep(time.Until(deposed))
				f.change(0, func(s *fakeShard) { s.leader = wire.NoLeader })
				f.probePacer.SetBurst(topology.Replicas)
			}
			return answer(), nil
		}
		time.AfterFunc(patience+700*time.Millisecond, func() { f.change(0, func(s *fakeShard) { s.leader, s.term = 1, 2 }) })
		f.mustSave(one(keyOf(0), 2, 2))
	})
}
