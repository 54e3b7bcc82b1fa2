package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/link/wire"
)

// overrideBesideAGivenUpCopy gives up C, and restarts the shard so many times. Then B is gone for good, and A starts
// beside a copy of C's disk from before it was given up. Each is sent one override. It returns what the shard had saved.
func (s *shard) overrideBesideAGivenUpCopy(restarts int) values {
	s.beginWithoutWitnesses()
	s.restartAll()
	old := s.backup(C)
	s.goOnWithout(C)
	s.start(C)
	s.awaitReady(A, B, C)
	for range restarts {
		s.restartAll()
	}
	written := s.fill("new", 3)
	written[x] = 1
	s.expect(written, A, B, C)
	s.crash(A, B, C)
	s.restore(C, old)
	s.start(A, C)
	time.Sleep(time.Minute)
	for _, i := range []int{A, C} {
		_, err := s.live(i).override(s.topology.Tier(1)[0], wire.OverrideRequest{})
		s.must(err)
	}
	time.Sleep(time.Minute)
	return written
}

func TestOneOverrideGoesOnBesideAGivenUpCopy(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		written := s.overrideBesideAGivenUpCopy(0)
		s.awaitReady(A, C)
		s.expect(written, A, C)
	})
}

// After three more leaps, A has forgotten the last one of the copy.
func TestOneOverrideGoesOnBesideAGivenUpCopyThatTheShardHasForgotten(t *testing.T) {
	const symptom = "the shard still waits after an override"
	knownbug.Expect(t, symptom, func(t *testing.T) {
		inShard(t, options{}, func(s *shard) {
			written := s.overrideBesideAGivenUpCopy(3)
			if !s.areReady([]int{A, C}) {
				s.t.Fatalf("%s:\n%s", symptom, s.describe())
			}
			s.expect(written, A, C)
		})
	})
}
