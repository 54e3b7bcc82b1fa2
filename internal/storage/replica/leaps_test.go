package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/continuity"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// manyRestarts push a leap out of the log's state, and take the term far beyond it.
const manyRestarts = 2 * len(raft.FewLeaps{})

// goBackAndRestart loses some writes unnoticed, and returns C's disk that has them. No log has those indexes afterwards.
func (s *story) goBackAndRestart() (later *vfs.MemFS) {
	s.restartAll(1)
	s.writeInVain(A, B, C)
	later = s.goBack()
	s.restartAll(manyRestarts)
	s.write("since", 200, A, B, C)
	return later
}

// goBack goes on from the first disks, and returns the one that C had.
func (s *story) goBack() (later *vfs.MemFS) {
	later = s.backup(C)
	for i, old := range s.first {
		s.restore(i, old)
	}
	s.restartAll(1)
	s.write("in their place", 50, A, B, C)
	return later
}

// dropLeaps leaves the replicas down, with no more leaps than release cbf88cf3 keeps.
func (s *story) dropLeaps(replicas ...int) {
	for _, i := range replicas {
		fs := s.backup(i)
		dir := fs.PathJoin(s.machines[i].node.DataDir, datadir.LogDir)
		s.must(fs.Remove(fs.PathJoin(dir, "leaps")))
		s.must(disk.SyncDir(fs, dir))
		s.restore(i, fs)
	}
}

// afterRestarts is forEach for cases whose call of restart pushes all leaps but the first out of the logs' states.
// In a third run, the replicas have then forgotten them.
func afterRestarts[Case any](t *testing.T, o options, cases map[string]Case, test func(s *story, c Case, restart func() (forgot bool))) {
	for name, c := range cases {
		for _, run := range []struct {
			seed    uint64
			limits  limits
			forgets bool
		}{{0, o.limits, false}, {1, tinyLimits, false}, {0, tinyLimits, true}} {
			t.Run(fmt.Sprintf("%s, forgetting %t", name, run.forgets), func(t *testing.T) {
				t.Parallel()
				o, forgets := o, run.forgets
				o.seed, o.limits = run.seed, run.limits
				inStory(t, o, func(s *story) {
					test(s, c, func() bool {
						if s.restartAll(len(raft.FewLeaps{})); forgets {
							s.forgetLeaps()
						}
						return forgets
					})
				})
			})
		}
	}
}

// forgetLeaps leaves only those in the logs' states. It needs tinyLimits, to trim the entries that show the others.
func (s *story) forgetLeaps() {
	s.write("trimming", 200, A, B, C)
	s.dropLeaps(A, B, C)
	s.restartAll(1)
	for i := range raft.Size {
		if leaps := s.raftStatus(i).Leaps; leaps.Forgot() == 0 {
			s.t.Fatalf("%s still knows every leap: %v", letter(i), leaps)
		}
	}
}

func (s *shard) raftStatus(replica int) *raft.Status {
	return &s.live(replica).session.Load().view.Load().Status
}

func TestADiskWithLostWritesHaltsItsShardAfterManyRestarts(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inStory(t, options{limits: tinyLimits}, func(s *story) {
		s.restore(C, s.goBackAndRestart())
		s.start(C)
		time.Sleep(time.Minute)
		if s.status(C).Applied >= s.status(A).Applied || !s.status(A).Halted || !s.status(C).Halted {
			s.t.Errorf("the disk passes for one that is behind:\n%s", s.describe())
		}
	})
}

func TestADiskIsKeptIfItsPeersCannotTellWhetherTheyHoldIt(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inStory(t, options{limits: tinyLimits}, func(s *story) {
		later := s.goBackAndRestart()
		s.dropLeaps(A, B, C)
		s.restartAll(1)
		s.restore(C, later)
		s.finish(C)
	})
}

func TestAnOldDiskIsRefilledAfterManyRestarts(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inStory(t, options{limits: tinyLimits}, func(s *story) {
		s.restartAll(manyRestarts)
		s.write("since", 200, A, B, C)
		s.restore(C, s.first[C])
		s.finish(raft.None)
	})
}

// returnBehindForgottenLeaps gives C its first disk, when its peers no longer know all the terms since.
func (s *story) returnBehindForgottenLeaps() {
	s.restartAll(len(raft.FewLeaps{}))
	s.forgetLeaps()
	s.restore(C, s.first[C])
}

func TestAnOldDiskIsNotKeptForForgottenLeaps(t *testing.T) {
	long.Only(t)
	t.Parallel()
	knownbug.Expect(t, "C has set its store aside: true", func(t *testing.T) {
		inStory(t, options{limits: tinyLimits}, func(s *story) {
			s.returnBehindForgottenLeaps()
			s.finish(raft.None)
		})
	})
}

// While the peers cannot tell, the disk must be kept: one with lost writes from between two remembered leaps looks just the same.
func TestAnOldDiskIsKeptIfItsPeersHaveForgottenTheLeapsSince(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inStory(t, options{limits: tinyLimits}, func(s *story) {
		s.returnBehindForgottenLeaps()
		s.finish(C)
	})
}

func TestLeapsOutlastEachDisk(t *testing.T) {
	long.Only(t)
	t.Parallel()
	forEach(t, map[string]func(*story, ...int){"emptied": (*story).wipe, "without the file": (*story).dropLeaps},
		func(s *story, lose func(*story, ...int)) {
			first := s.raftStatus(A).Line()
			s.restartAll(manyRestarts)
			s.write("since", 200, A, B, C)
			for i := range raft.Size {
				lose(s, i)
				s.start(i)
				s.settle(A, B, C)
				if got := s.raftStatus(i).Holds(first); got != continuity.Held {
					s.t.Errorf("%s has the first entries as %v", letter(i), got)
				}
			}
		})
}

func TestForgottenLeapsAreFoundInTheLog(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inStory(t, options{}, func(s *story) {
		first := s.raftStatus(A).Line()
		s.restartAll(manyRestarts)
		s.dropLeaps(A, B, C)
		s.restartAll(1)
		if got := s.raftStatus(A).Holds(first); got != continuity.Held {
			s.t.Errorf("the first entries are %v", got)
		}
	})
}
