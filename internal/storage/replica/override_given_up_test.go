package replica

import (
	"maps"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/link/wire"
)

// startBesideAGivenUpCopy gives up C with so many writes, and restarts the shard so many times. Then B is gone, and A
// starts beside a copy of C's disk from before it was given up. It returns what the shard had saved.
func (s *shard) startBesideAGivenUpCopy(lostWrites, restarts int) values {
	s.beginWithoutWitnesses()
	s.restartAll()
	a, b := s.backup(A), s.backup(B)
	s.fill("lost", lostWrites)
	time.Sleep(time.Second)
	s.flush(C)
	old := s.backup(C)
	s.restore(A, a)
	s.restore(B, b)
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
	return written
}

// overrideOnce sends each of these replicas one override, and gives them time.
func (s *shard) overrideOnce(replicas ...int) {
	for _, i := range replicas {
		_, err := s.live(i).override(s.topology.Tier(1)[0], wire.OverrideRequest{})
		s.must(err)
	}
	time.Sleep(time.Minute)
}

func TestOneOverrideGoesOnBesideAGivenUpCopy(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		written := s.startBesideAGivenUpCopy(0, 0)
		s.overrideOnce(A, C)
		s.expectToGoOnWithoutB(written)
	})
}

const stillWaits = "the shard still waits after an override"

func (s *shard) expectToGoOnWithoutB(written values) {
	if !s.areReady([]int{A, C}) {
		s.t.Fatalf("%s:\n%s", stillWaits, s.describe())
	}
	maps.Copy(written, s.fill("later", 2))
	s.expect(written, A, C)
}

// After three more leaps, A has forgotten the last one of the copy.
func TestOneOverrideGoesOnBesideAGivenUpCopyThatTheShardHasForgotten(t *testing.T) {
	for _, order := range [][]int{{A, C}, {C, A}} {
		inShard(t, options{}, func(s *shard) {
			written := s.startBesideAGivenUpCopy(0, 3)
			s.overrideOnce(order...)
			s.expectToGoOnWithoutB(written)
		})
	}
}

// The override reaches both before either has saved it, as the calls of one command usually do.
func TestOneOverrideKeepsNoWriteOfAGivenUpCopyThatTheShardHasForgotten(t *testing.T) {
	for _, lostWrites := range []int{2, 60} {
		for _, limits := range []limits{{}, tinyLimits} {
			inShard(t, options{limits: limits}, func(s *shard) {
				written := s.startBesideAGivenUpCopy(lostWrites, 3)
				for _, i := range []int{A, C} {
					session := s.live(i).session.Load()
					session.tell(func() { session.takeOverride(B) })
				}
				time.Sleep(time.Minute)
				s.expectToGoOnWithoutB(written)
			})
		}
	}
}

// The copy's override makes it set its disk aside, and A is asked while it starts again.
func TestOneOverrideGoesOnThoughItsCallsArriveApart(t *testing.T) {
	knownbug.Expect(t, stillWaits, func(t *testing.T) {
		inShard(t, options{}, func(s *shard) {
			written := s.startBesideAGivenUpCopy(60, 3)
			s.override(C)
			time.Sleep(remountPause / 2)
			s.overrideOnce(A)
			s.expectToGoOnWithoutB(written)
		})
	})
}

func TestAGivenUpCopyThatTheShardHasForgottenIsNoSource(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		written := s.startBesideAGivenUpCopy(60, 3)
		if status := s.status(A); !status.Blocked || status.Voting {
			s.t.Errorf("A does not wait for B: %+v", status)
		}
		s.start(B)
		s.awaitReady(A, B, C)
		s.expect(written, A, B, C)
	})
}
