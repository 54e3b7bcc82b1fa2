package replica

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/write"
)

const waitsForAnOperator = "the shard waits for an operator"

func (s *story) requireRecovery() {
	s.start(A, B, C)
	if time.Sleep(time.Minute); !s.areReady([]int{A, B, C}) {
		s.t.Error(waitsForAnOperator)
	}
}

func TestLogsThatCanBeReadAgainAreTakenBack(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, waitsForAnOperator, func(t *testing.T) {
		inStory(t, options{}, func(s *story) {
			s.crash(A, B, C)
			for _, m := range s.machines[:C] {
				m.intercept(func(op errorfs.Op) error {
					if _, err := m.disk.Stat("/data/damaged/log"); op.Path == "/data/log/state" && err != nil {
						return syscall.EIO
					}
					return nil
				})
			}
			s.requireRecovery()
		})
	})
}

func TestLogsThatLoseTheirEndsGoOnBesideAWholeOne(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, waitsForAnOperator, func(t *testing.T) {
		inStory(t, options{}, func(s *story) {
			s.saveNumbered(0, 10)
			s.crash(A, B, C)
			s.loseRecords(A, 8, 9)
			s.loseRecords(B, 8, 9)
			s.requireRecovery()
		})
	})
}

func TestTheEndOfALeadersLogIsNotKeptAfterItsDiskWasReplaced(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "it is kept for nothing", func(t *testing.T) {
		inStory(t, options{}, func(s *story) {
			time.Sleep(time.Minute) // until the preferred replica leads
			leader, _, _ := s.leader()
			node := s.machines[leader].node
			heal := s.impose(false, func(r route) bool { return r.from == node && r.to.Role == topology.Storage })
			s.dying.Go(func() { _, _ = s.writers[0].Write(s.t.Context(), []write.Series{y.with(2)}) }) // it fails
			s.awaitEvery(100*time.Microsecond, "appended", func() bool { return s.raftStatus(leader).Last != s.raftStatus(leader).Commit })
			s.crash(A, B, C)
			withTail := s.backup(leader)
			s.wipe(leader)
			heal()
			time.Sleep(time.Minute)
			s.finish(raft.None)
			s.restore(leader, withTail)
			if s.finish(raft.None); s.has(leader, datadir.OverriddenDir) {
				s.t.Error("it is kept for nothing")
			}
		})
	})
}

func TestAReplicaMendsALeftOverManifestWithADamagedInode(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inStory(t, options{limits: tinyLimits}, func(s *story) {
		m := s.machines[C]
		m.intercept(func(op errorfs.Op) error {
			if _, err := m.disk.Stat("/data/damaged/store"); op.Path == "/data/store/MANIFEST.new" && err != nil {
				return syscall.EBADMSG
			}
			return nil
		})
		s.write("sealed", 200, A, B)
		s.requireRecovery()
	})
}
