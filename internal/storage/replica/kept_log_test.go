package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
)

func TestAReplicaThatHasRestartedOnItsIndexesCatchesAPeerUpByItsLog(t *testing.T) {
	long.Only(t)
	inShard(t, options{limits: sizedLimits}, func(s *shard) {
		s.saveMergedDays(2)
		s.stop(C)
		s.repeatWrites(300 << 10)
		for _, i := range []int{A, B} {
			s.stop(i)
			if len(s.files(i, "log/*.index")) == 0 {
				s.t.Errorf("%s has no index of the log that it keeps", letter(i))
			}
			s.start(i)
			s.awaitReady(i)
		}
		s.start(C)
		if s.awaitReady(C); s.count(wire.Snapshot) > 0 {
			s.t.Error("the replica was refilled")
		}
	})
}

func TestNoLogIsKeptForADeadPeerThatNeedsARefillAnyway(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inShard(t, options{limits: sizedLimits}, func(s *shard) {
		s.saveMergedDays(2)
		s.stop(C)
		s.repeatWrites(2 * s.storeOf(A).Stats().DiskBytes) // which is more than a log is kept of
		time.Sleep(time.Hour)
		s.repeatWrites(100 << 10)
		s.flush(A, B)
		time.Sleep(time.Minute)
		if kept := s.live(A).session.Load().view.Load().logBytes; kept > 2*sizedLimits.segmentBytes {
			s.t.Errorf("the log has %d bytes", kept)
		}
		s.start(C)
		s.awaitReady(C)
	})
}
