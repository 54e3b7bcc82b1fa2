package replica

import (
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/write"
)

// failFiles fails every call with a file whose name matches, wherever its folder moves.
func (m *machine) failFiles(pattern string) {
	m.intercept(func(op errorfs.Op) error {
		if matches, _ := path.Match(pattern, path.Base(op.Path)); matches {
			return syscall.EIO
		}
		return nil
	})
}

func TestAReplicaMendsAnyFileWithADamagedInode(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, pattern := range []string{"store/*.samples", "store/*.table", "store/MANIFEST", "store/LOCK", "log/state", "log/*.log", "log/outline"} {
		t.Run(pattern, func(t *testing.T) {
			inStory(t, options{}, func(s *story) {
				s.stop(A)
				m, file := s.machines[A], s.files(A, pattern)[0]
				m.intercept(func(op errorfs.Op) error {
					if _, err := m.disk.Stat("/data/damaged/" + path.Dir(pattern)); op.Path == file && err != nil {
						return syscall.EBADMSG
					}
					return nil
				})
				s.finish(raft.None)
			})
		})
	}
}

func TestAStoreWhoseNamesHaveDamagedInodesFollowsAReseed(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inStory(t, options{}, func(s *story) {
		s.goOnWithout(C)
		s.finish(raft.None)
		m := s.machines[C]
		names := append(s.files(C, "store/HISTORY-*"), s.files(C, "store/BRANCH-*")...)
		s.goOnWithout(C)
		m.intercept(func(op errorfs.Op) error {
			if _, err := m.disk.Stat("/data/damaged/store"); slices.Contains(names, op.Path) && err != nil {
				return syscall.EBADMSG
			}
			return nil
		})
		s.finish(raft.None)
	})
}

func TestARefillPassesAFileThatCannotBeRemoved(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inStory(t, options{limits: tinyLimits}, func(s *story) {
		s.write("trimmed", 200, A, B, C)
		s.restore(A, s.first[A])
		s.machines[A].intercept(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemoveAll && op.Path == "/data/store" {
				return syscall.EBADMSG
			}
			return nil
		})
		s.finish(raft.None)
	})
}

func TestAReadErrorAtEveryStartCostsNothingOnceItHasPassed(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, pattern := range []string{"*.samples", "*.table", "MANIFEST"} {
		t.Run(pattern, func(t *testing.T) {
			inStory(t, options{limits: tinyLimits}, func(s *story) {
				s.write("trimmed", 200, A, B, C)
				s.crash(A, B, C)
				for _, m := range s.machines {
					m.failFiles(pattern)
					_ = s.boot(m) // a store without any manifest stops its node
				}
				time.Sleep(5 * time.Second)
				for _, m := range s.machines {
					m.intercept(nil)
				}
				s.finish(raft.None)
			})
		})
	}
}

func TestALeaderThatCannotSealHandsOver(t *testing.T) {
	t.Parallel()
	inStory(t, options{}, func(s *story) {
		time.Sleep(time.Minute) // until the preferred replica leads
		leader, _, _ := s.leader()
		s.machines[leader].failFiles("MANIFEST*.new")
		for i := range int64(40) {
			s.must(s.writers[0].Delete(s.t.Context(), deletion("other", i, i)))
			time.Sleep(100 * time.Millisecond)
		}
		if status := s.status(leader); status.Ready || !strings.Contains(status.Waiting, syscall.EIO.Error()) {
			s.t.Errorf("its status is %+v", status)
		}
		s.machines[leader].intercept(nil)
		s.finish(raft.None)
	})
}

func TestARefilledStoreKeepsItsBranchInACrash(t *testing.T) {
	long.Only(t)
	t.Parallel()
	// A shard of version 4 has no history to name, which would sync the folder too.
	inStory(t, options{limits: tinyLimits, knows: version4}, func(s *story) {
		s.restartAll(1)
		s.write("trimmed", 200, A, B, C)
		s.wipe(C)
		m := s.machines[C]
		var durable atomic.Pointer[raft.Position]
		m.intercept(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRename && path.Dir(op.Path) == "/data/"+datadir.RefillDir {
				branch, _ := datadir.ReadBranch(survivors(m.disk, 0, 0), op.Path) // it is zero then
				durable.Store(&branch)
			}
			return nil
		})
		s.finish(raft.None)
		if branch := durable.Load(); branch == nil || branch.Index == 0 {
			s.t.Errorf("as the copy became the store, its durable branch was %v", branch)
		}
	})
}

func TestAStoreGetsItsBranchOnceAnErrorHasPassed(t *testing.T) {
	t.Parallel()
	inStory(t, options{}, func(s *story) {
		s.machines[C].failFiles("BRANCH-*")
		s.restartAll(1)
		s.settle(A, B, C)
		s.machines[C].intercept(nil)
		time.Sleep(time.Second)
		s.write("since", 3, A, B, C)
		s.crash(C)
		s.replaceFolder(C, datadir.LogDir, nil)
		s.finish(raft.None)
	})
}

func TestTheEndOfAFencedReplicasLogIsNotKept(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inStory(t, options{}, func(s *story) {
		time.Sleep(time.Minute) // until the preferred replica leads
		leader, partner, fenced := s.leader()
		s.crash(fenced)
		s.awaitFence(fenced)
		s.write("as a pair", 1, leader, partner)
		heal := s.cut(s.machines[leader].node, s.machines[partner].node)
		s.dying.Go(func() { _, _ = s.writers[0].Write(s.t.Context(), []write.Series{y.with(2)}) }) // it fails
		s.awaitEvery(100*time.Microsecond, "appended", func() bool { return s.raftStatus(leader).Last != s.raftStatus(leader).Commit })
		healMap := s.cutMap() // or it would stand in
		s.start(fenced)
		s.await("fetched", func() bool { return s.raftStatus(fenced).Last == s.raftStatus(leader).Last })
		s.crash(A, B, C)
		withTail := s.backup(fenced)
		s.wipe(leader)
		heal()
		healMap()
		time.Sleep(time.Minute)
		s.start(leader, partner)
		s.write("since", 1, leader, partner)
		s.finish(raft.None)
		s.restore(fenced, withTail)
		if s.finish(raft.None); s.has(fenced, datadir.OverriddenDir) {
			s.t.Error("it is kept for nothing")
		}
	})
}
