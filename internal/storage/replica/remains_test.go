package replica

import (
	"maps"
	"path"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

func TestALogWithLostWritesIsKeptWhileItCannotBeRead(t *testing.T) {
	long.Only(t)
	t.Parallel()
	forEach(t, map[string]errorfs.OpKind{"its inode": errorfs.OpStat, "its blocks": errorfs.OpFileReadAt}, func(s *story, fails errorfs.OpKind) {
		s.fill("only in the logs", 20)
		s.crash(A, B, C)
		s.restore(C, s.goBack())
		s.must(s.machines[C].disk.Remove("/data/log/state"))
		s.machines[C].intercept(func(op errorfs.Op) error {
			if op.Kind == fails && strings.HasPrefix(op.Path, "/data/damaged/") && path.Ext(op.Path) == ".log" {
				return syscall.EIO
			}
			return nil
		})
		s.start(C)
		s.write("end", 3, A, B, C)
		time.Sleep(10 * time.Minute)
		if !s.has(C, "damaged/log") {
			s.t.Error("the log is gone")
		}
	})
}

func TestADamagedStoreIsKeptOnlyIfARollbackMayHaveLostItsWrites(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, file := range []string{"LOCK", "MANIFEST"} {
		forEach(t, map[string]bool{file + " after a rollback": true, file: false}, func(s *story, goesBack bool) {
			if goesBack {
				s.writeInVain(A, B, C)
				s.restore(C, s.goBack())
			} else {
				s.restartAll(1)
				s.write("saved", 20, A, B, C)
				s.stop(C)
			}
			s.replaceFolder(C, datadir.LogDir, nil)
			m := s.machines[C]
			m.intercept(func(op errorfs.Op) error {
				if _, err := m.disk.Stat("/data/damaged/store"); op.Path == "/data/store/"+file && err != nil {
					return syscall.EBADMSG
				}
				return nil
			})
			s.start(C)
			m.intercept(nil)
			s.finish(raft.None)
			time.Sleep(10 * time.Minute)
			if isKept := s.has(C, "damaged/store"); isKept != goesBack {
				s.t.Errorf("the store is kept: %t", isKept)
			}
		})
	}
}

func TestADamagedStoreWithLostWritesMakesNoRoomForARefill(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inStory(t, options{limits: tinyLimits}, func(s *story) {
		s.writeInVain(A, B, C)
		later := s.goBack()
		s.sealDay(newMeterDay(daysAgo(9), 100, 1000), A, B, C)
		s.fill("trimmed", 30)
		s.flush(A, B, C)
		s.restore(C, later)
		s.replaceFolder(C, datadir.LogDir, nil)
		s.must(s.machines[C].disk.Remove("/data/store/MANIFEST"))
		s.machines[C].leaveFree(300 << 10)
		s.start(C)
		time.Sleep(10 * time.Minute)
		if status := s.status(C); !s.has(C, "damaged/store") || !strings.Contains(status.Waiting, "only an operator") {
			s.t.Errorf("the store is kept: %t, and the status is %+v", s.has(C, "damaged/store"), status)
		}
	})
}

// returnStoreAlone gives C a store with lost writes and without a manifest, beside the log of another copy of its disk.
func (s *story) returnStoreAlone(logOf func() *vfs.MemFS) {
	s.writeInVain(A, B, C)
	later := s.goBack()
	log := logOf()
	s.restore(C, later)
	s.replaceFolder(C, datadir.LogDir, log)
	s.must(s.machines[C].disk.Remove("/data/store/MANIFEST"))
	s.start(C)
	s.write("end", 3, A, B, C)
	if time.Sleep(3 * time.Minute); !s.has(C, "damaged/store") {
		s.t.Error("the store is gone")
	}
}

func TestAStoreWithoutAManifestIsKeptBesideALogFromAfterARollback(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inStory(t, options{}, func(s *story) { s.returnStoreAlone(func() *vfs.MemFS { return s.backup(C) }) })
}

func TestAStoreWithoutAManifestIsKeptBesideAnOlderLog(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inStory(t, options{}, func(s *story) { s.returnStoreAlone(func() *vfs.MemFS { return s.first[C] }) })
}

// hideStores has replicas set their stores aside at a start, for an error that then passes.
func (s *story) hideStores(replicas ...int) {
	for _, i := range replicas {
		s.machines[i].failFiles("MANIFEST")
		_ = s.boot(s.machines[i]) // a store without any manifest stops its node
		s.machines[i].intercept(nil)
	}
}

func TestAStoreWithoutABranchIsTakenBack(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inStory(t, options{limits: tinyLimits}, func(s *story) {
		s.write("trimmed", 200, A, B, C)
		s.crash(A, B, C)
		for i, m := range s.machines {
			s.must(m.disk.Remove(s.files(i, "store/BRANCH-*")[0])) // release cbf88cf3 names none
		}
		s.hideStores(A, B, C)
		s.requireRecovery()
	})
}

func TestAStoreWithoutABranchIsNotTakenBackAcrossARollback(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inStory(t, options{limits: tinyLimits}, func(s *story) {
		kept := maps.Clone(s.want)
		s.write("lost", 300, A, B, C)
		s.flush(A, B, C)
		s.want = kept
		later := s.goBack()
		s.write("trimmed", 200, A, B, C)
		s.crash(A, B, C)
		s.replaceFolder(C, datadir.StoreDir, later)
		s.must(s.machines[C].disk.Remove(s.files(C, "store/BRANCH-*")[0]))
		s.hideStores(C)
		for _, m := range s.machines[:C] {
			s.must(m.disk.Remove("/data/store/MANIFEST"))
		}
		s.start(A, B, C)
		if time.Sleep(time.Minute); !s.has(C, "damaged/store") {
			s.t.Error("the store was taken back")
		}
	})
}

func TestAStoreWithoutAManifestMakesRoomForARefill(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, crashed := range [][]int{{A}, {A, B, C}} {
		inShard(t, options{limits: tinyLimits}, func(s *shard) {
			s.sealDay(newMeterDay(daysAgo(9), 100, 1000), A, B, C)
			s.fill("trimmed", 30)
			s.flush(A, B, C)
			s.crash(A)
			s.start(A) // a power cut brings back trimmed files of the log, and the next start frees their room
			s.awaitReady(A)
			s.crash(crashed...)
			s.must(s.machines[A].disk.Remove("/data/store/MANIFEST"))
			s.machines[A].leaveFree(300 << 10)
			s.start(crashed...)
			s.awaitReady(A)
		})
	}
}
