package write

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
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
