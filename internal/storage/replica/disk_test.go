package replica

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
)

// failReads makes so many reads of the files whose paths end in suffix fail, and returns how many are left.
func (m *machine) failReads(suffix string, count int64) *atomic.Int64 {
	left := new(atomic.Int64)
	left.Store(count)
	m.intercept(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, suffix) && left.Add(-1) >= 0 {
			return syscall.EIO
		}
		return nil
	})
	return left
}

// failWrites makes every write fail in the files whose paths contain part.
func (m *machine) failWrites(part string) {
	m.intercept(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) && strings.Contains(op.Path, part) {
			return syscall.EIO
		}
		return nil
	})
}

// saveOnTwo saves writes that only two replicas have, and stops all three.
func (s *shard) saveOnTwo() (written values, holders [2]int) {
	leader, second, third := s.leader()
	s.crash(third)
	s.awaitFence(third)
	written = s.fill("only_on_two", 20)
	s.end(leader, 100)
	s.end(second, 100)
	return written, [2]int{leader, second}
}

func TestAPassingReadErrorLosesNothing(t *testing.T) {
	for _, suffix := range []string{"log/state", "00000001.log", "store/MANIFEST"} {
		t.Run(suffix, func(t *testing.T) {
			inShard(t, options{}, func(s *shard) {
				written, holders := s.saveOnTwo()
				for _, i := range holders {
					left := s.machines[i].failReads(suffix, 1)
					if s.start(i); left.Load() > 0 {
						s.t.Fatal("no read has failed")
					}
					if s.has(i, datadir.DamagedDir) {
						s.t.Errorf("%s takes its disk for damaged", letter(i))
					}
				}
				s.start(A, B, C)
				s.expect(written, A, B, C)
			})
		})
	}
}

// A refill would put a peer's copy, which may be damaged, in the place of an entry that is sound.
func TestAPassingReadErrorInARunningLogIsNoDamage(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		_, follower, _ := s.leader()
		s.expect(values{x: 1}, follower)
		left := s.machines[follower].failReads("00000001.log", 2)
		s.save(y.with(2))
		s.expect(values{x: 1, y: 2}, follower)
		if damages := s.live(follower).damages.Load(); left.Load() > 0 || damages > 0 || s.count(wire.Snapshot) > 0 {
			s.t.Errorf("%d reads have yet to fail, and the replica has seen %d damages", left.Load(), damages)
		}
	})
}

func TestALogThatCannotBeReadIsKept(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, spoil := range map[string]func(s *shard, replica int){
		"its state cannot be read": func(s *shard, i int) { s.machines[i].failReads("data/log/state", 4) },
		"its state is gone":        func(s *shard, i int) { s.must(s.machines[i].disk.Remove("/data/log/state")) },
		"it has a bad sector": func(s *shard, i int) {
			s.damage(i, "/data/log/00000001.log", 0, 200)
			s.must(s.machines[i].disk.RemoveAll("/data/log/outline")) // or nothing would be lost
		},
	} {
		t.Run(name, func(t *testing.T) {
			inShard(t, options{}, func(s *shard) {
				_, holders := s.saveOnTwo()
				for _, i := range holders {
					spoil(s, i)
				}
				s.start(A, B, C)
				s.overrideOnceBlocked(holders[0])
				s.awaitReady(A, B, C)
				time.Sleep(time.Hour)
				for _, i := range holders {
					if kept := s.contents(i, "/data/damaged/log/00000001.log"); !bytes.Contains(kept, []byte("only_on_two")) {
						s.t.Errorf("%s has not kept the writes that the shard has lost", letter(i))
					}
				}
			})
		})
	}
}

func TestAStoreWithoutAManifestIsKeptUntilItIsReplaced(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inShard(t, options{limits: tinyLimits}, func(s *shard) {
		written := s.fill("x", 30)
		s.flush(A, B, C)
		s.crash(A, B, C)
		files := s.files(A, "store/*.samples")
		s.must(s.machines[A].disk.Remove("/data/store/MANIFEST"))
		s.start(A)
		time.Sleep(time.Hour)
		if kept := strings.Replace(files[0], "/data", datadir.DamagedDir, 1); !s.has(A, kept) {
			s.t.Errorf("%s is gone", kept)
		}
		s.start(B, C)
		s.expect(written, A)
		s.await("cleared away", func() bool { return !s.has(A, datadir.DamagedDir) })
	})
}

func TestBadSectorsInEntriesThatTheStoresHoldCostNothing(t *testing.T) {
	long.Only(t)
	t.Run("of commands", func(t *testing.T) { loseStoredSectors(t, 1024, 4096) })
	t.Run("of a roster", func(t *testing.T) { loseStoredSectors(t, 0, 0) })
}

// loseStoredSectors takes an offset in each of the first logs.
func loseStoredSectors(t *testing.T, offsets ...int) {
	for _, running := range []time.Duration{0, 10 * time.Minute} {
		inShard(t, options{}, func(s *shard) {
			written := s.fill("x", 100)
			s.flush(A, B, C)
			s.save(y.with(1)) // only the logs have this
			written[y] = 1
			for i, offset := range offsets {
				s.damage(i, s.files(i, "log/*.log")[0], offset, 512)
			}
			if time.Sleep(running); running > 0 && (s.live(A).damages.Load() == 0 || s.live(B).damages.Load() == 0) {
				s.t.Error("no scrub has found the damage")
			}
			for i := range s.machines {
				s.end(i, 100)
			}
			s.start(A, B, C)
			s.expect(written, A, B, C)
		})
	}
}

func TestInitMayFollowAStartThatForgotIt(t *testing.T) {
	long.Only(t)
	for name, turns := range map[string][][]int{"all at once": {{A, B, C}}, "one by one": {{A}, {B}, {C}}} {
		for _, pause := range []time.Duration{0, 10 * time.Millisecond, time.Second, time.Minute} {
			t.Run(fmt.Sprint(name, " ", pause), func(t *testing.T) {
				inShard(t, options{}, func(s *shard) { s.initialiseLate(turns, pause) })
			})
		}
	}
}

func (s *shard) initialiseLate(turns [][]int, pause time.Duration) {
	initialise := func(i int) error { return format(s.machines[i].disk, s.topology, s.machines[i].node, newestVersion) }
	s.wipe(A, B, C)
	s.restartRoots() // as if the cluster had never run
	s.start(A, B, C)
	s.await("told to run init", func() bool { return strings.Contains(s.status(A).Waiting, "sluice init") })
	for turn, replicas := range turns {
		for _, i := range replicas {
			s.stop(i)
			if err := initialise(i); turn < 2 || !errors.Is(err, os.ErrExist) { // the third may have joined the first two
				s.must(err)
			}
		}
		s.start(replicas...)
		time.Sleep(pause)
	}
	s.awaitReady(A, B, C)
	s.save(x.with(1))
	s.expect(values{x: 1}, A, B, C)
	s.crash(A)
	if err := initialise(A); !errors.Is(err, os.ErrExist) {
		s.t.Errorf("init on a disk in use: %v", err)
	}
}
