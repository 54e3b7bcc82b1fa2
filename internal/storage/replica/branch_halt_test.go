package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

const hasHalted = "a replica has halted"

func (s *shard) expectNoHalt() {
	s.t.Helper()
	time.Sleep(time.Minute)
	for i := range raft.Size {
		if s.status(i).Halted {
			s.t.Fatalf("%s:\n%s", hasHalted, s.describe())
		}
	}
}

// overrideFromAnOlderCopy has a blank A and a copy of C from before the shard's last start go on without B,
// which leave takes away. It returns what the shard holds.
func (s *shard) overrideFromAnOlderCopy(leave func()) values {
	copies := s.beginWithoutWitnesses()
	s.restartAll()
	s.fill("old", 20)
	leave()
	s.wipe(A)
	s.restore(C, copies[C])
	s.start(A, C)
	s.override(A)
	s.override(C)
	s.awaitReady(A, C)
	written := s.fill("new", 3)
	written[x] = 1
	return written
}

func TestADiskThatWasGivenUpHaltsNoShardThatStarts(t *testing.T) {
	knownbug.Expect(t, hasHalted, func(t *testing.T) {
		inShard(t, options{}, func(s *shard) {
			written := s.overrideFromAnOlderCopy(func() { s.crash(B) })
			s.crash(A, C)
			s.start(A, B, C)
			s.expectNoHalt()
			s.expectSetAsideOnly(B, written)
		})
	})
}

func TestAReplicaThatWasGivenUpWhileCutOffHaltsNoShard(t *testing.T) {
	knownbug.Expect(t, hasHalted, func(t *testing.T) {
		inShard(t, options{}, func(s *shard) {
			written := s.overrideFromAnOlderCopy(func() { s.isolate(B) })
			s.healAll()
			s.expectNoHalt()
			s.expectSetAsideOnly(B, written)
		})
	})
}

func TestTwoCopiesFromBeforeAnOverrideHaltNoShard(t *testing.T) {
	knownbug.Expect(t, hasHalted, func(t *testing.T) {
		inShard(t, options{}, func(s *shard) {
			s.beginWithoutWitnesses()
			s.restartAll()
			a, c := s.backup(A), s.backup(C)
			s.goOnWithout(C)
			for range 3 { // so that B forgets the copies' last leap
				s.restartAll()
			}
			written := s.fill("new", 3)
			written[x] = 1
			s.expect(written, A, B, C)
			s.crash(B)
			s.restore(A, a)
			s.restore(C, c)
			s.start(A, B, C)
			s.expectNoHalt()
			s.overrideOnce(A, B, C)
			s.awaitReady(A, B, C)
			s.expect(written, A, B, C)
		})
	})
}
