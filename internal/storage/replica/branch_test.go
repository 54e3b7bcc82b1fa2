package replica

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// beginWithoutWitnesses saves x on all three, and returns copies of their disks. From then on
// the roots tell of no saved write, as if they had restarted.
func (s *shard) beginWithoutWitnesses() (copies [raft.Size]*vfs.MemFS) {
	s.impose(false, func(r route) bool { return r.method == wire.Witness })
	s.save(x.with(1))
	s.expect(values{x: 1}, A, B, C)
	s.flush(A, B, C)
	for i := range copies {
		copies[i] = s.backup(i)
	}
	return copies
}

// goOnWithout starts two replicas after a power cut, and gives up the third.
func (s *shard) goOnWithout(absent int) {
	peers := raft.Peers(absent)
	s.crash(A, B, C)
	s.start(peers[:]...)
	s.override(peers[0])
	s.override(peers[1])
	s.awaitReady(peers[:]...)
}

// restartAll makes the term leap.
func (s *shard) restartAll() {
	s.crash(A, B, C)
	s.start(A, B, C)
	s.awaitReady(A, B, C)
	s.save(x.with(1))
	s.await("equal", func() bool {
		return s.status(A).Applied == s.status(B).Applied && s.status(B).Applied == s.status(C).Applied
	})
}

// goBackTo returns the disk that B had before. The shard then saves writes of its own.
func (s *shard) goBackTo(copies [raft.Size]*vfs.MemFS, writes int) (later *vfs.MemFS) {
	s.flush(B)
	later = s.backup(B)
	for i, disk := range copies {
		s.restore(i, disk)
	}
	s.restartAll()
	s.fill("new", writes)
	return later
}

// branchByOverrides has A and B go on without C, and then C and a blank A without B. It returns what the shard holds.
func (s *shard) branchByOverrides(overrides, writes int) values {
	s.beginWithoutWitnesses()
	for i := range overrides {
		s.goOnWithout(C)
		s.fill(fmt.Sprint("old", i), 10)
	}
	s.wipe(A)
	s.goOnWithout(B)
	written := s.fill("new", writes)
	written[x] = 1
	return written
}

const wentOn = "has gone on, or has set its disk aside"

func (s *shard) expectHalt() {
	s.t.Helper()
	time.Sleep(time.Minute)
	for i := range raft.Size {
		if status := s.status(i); !status.Halted || s.has(i, datadir.OverriddenDir) {
			s.t.Fatalf("%s %s: %+v", letter(i), wentOn, status)
		}
	}
}

func (s *shard) expectSetAsideOnly(replica int, written values) {
	s.t.Helper()
	s.awaitReady(A, B, C)
	maps.Copy(written, s.fill("later", 2))
	s.expect(written, A, B, C)
	for i := range raft.Size {
		if aside := s.has(i, datadir.OverriddenDir); aside != (i == replica) {
			s.t.Errorf("%s has set its disk aside: %t", letter(i), aside)
		}
	}
}

// forEachLength makes the shard's log shorter than the one that returns, or longer, and trimmed or not.
func forEachLength(t *testing.T, test func(s *shard, writes int)) {
	for seed := range uint64(4) {
		inShard(t, options{seed: seed, limits: []limits{{}, tinyLimits}[seed/2]}, func(s *shard) {
			test(s, []int{1, 60}[seed%2])
		})
	}
}

func TestADiskThatWasGivenUpIsSetAsideWhateverItsEra(t *testing.T) {
	for overrides := 1; overrides <= 3; overrides++ {
		forEachLength(t, func(s *shard, writes int) {
			written := s.branchByOverrides(overrides, writes)
			s.start(B)
			s.expectSetAsideOnly(B, written)
		})
	}
}

// Each side has given up the other, and none can show that it came later.
func TestTwoBranchesThatStartAtOnceHalt(t *testing.T) {
	forEachLength(t, func(s *shard, writes int) {
		s.branchByOverrides(2, writes)
		s.crash(A, C)
		s.start(A, B, C)
		s.expectHalt()
	})
}

// It is C that was given up here, though it runs: it was only cut off.
func TestADiskIsNotSetAsideOnTheWordOfAReplicaThatItGaveUp(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.beginWithoutWitnesses()
		s.goOnWithout(B)
		s.isolate(C)
		s.wipe(A)
		s.start(A, B)
		s.override(A)
		s.override(B)
		s.awaitReady(A, B)
		s.fill("new", 5)
		s.crash(A, B)
		s.healAll()
		s.start(A, B)
		if time.Sleep(time.Minute); s.has(A, datadir.OverriddenDir) || s.has(B, datadir.OverriddenDir) {
			s.t.Error("the writes of the last override are set aside")
		}
	})
}

func TestADiskWithAnOverrideHaltsAShardThatHasGoneBackToCopies(t *testing.T) {
	for _, restarted := range [][]int{{B}, {A, B, C}} {
		forEachLength(t, func(s *shard, writes int) {
			copies := s.beginWithoutWitnesses()
			s.goOnWithout(C)
			s.fill("old", 20)
			s.restore(B, s.goBackTo(copies, writes))
			s.crash(restarted...)
			s.start(restarted...)
			s.expectHalt()
		})
	}
}

// forgetTheFork takes the shard back to copies, and gives B a later disk with an override. That disk has leapt
// so often that it does not remember where it has left the copies.
// The override gives up the absent replica, or with raft.None two blank disks.
func (s *shard) forgetTheFork(absent int) {
	copies := s.beginWithoutWitnesses()
	// A remembered term below the one that the copies leap to would show the fork. One start leaps by less than this.
	for beyond := s.status(B).Term + 500_000; s.status(B).Term < beyond; {
		s.restartAll()
	}
	for range 4 {
		s.restartAll()
		s.fill("old", 10)
	}
	if absent != raft.None {
		s.goOnWithout(absent)
	} else {
		s.crash(B)
		s.wipe(A, C)
		s.start(A, B, C)
		s.override(A)
		s.awaitReady(A, B, C)
	}
	s.fill("last", 10)
	s.restore(B, s.goBackTo(copies, 1))
}

func TestADiskThatHasForgottenTheForkHaltsAShardThatRuns(t *testing.T) {
	for _, reached := range []int{A, C} {
		inShard(t, options{limits: tinyLimits}, func(s *shard) {
			s.forgetTheFork(C)
			s.cut(s.machines[B].node, s.machines[raft.Third(B, reached)].node)
			s.start(B)
			s.expectHalt()
		})
	}
}

func TestADiskThatHasForgottenTheForkHaltsAShardThatStarts(t *testing.T) {
	for _, absent := range []int{C, raft.None} {
		for _, late := range []int{raft.None, A, B, C} {
			inShard(t, options{limits: tinyLimits}, func(s *shard) {
				s.forgetTheFork(absent)
				s.crash(A, C)
				s.startWithLate(late)
				s.expectHalt()
			})
		}
	}
}

// The disk has heard both peers, and would have recovered by the time that they hear each other.
func TestADiskThatHasForgottenTheForkWaitsUntilItsPeersMeet(t *testing.T) {
	inShard(t, options{limits: tinyLimits}, func(s *shard) {
		s.forgetTheFork(raft.None)
		s.crash(A, C)
		heal := s.cut(s.machines[A].node, s.machines[C].node)
		s.start(A, B, C)
		time.Sleep(time.Minute)
		heal()
		s.expectHalt()
	})
}

// startWithLate starts all three, and one of them, if any, a while after the others.
func (s *shard) startWithLate(late int) {
	if late != raft.None {
		peers := raft.Peers(late)
		s.start(peers[:]...)
		time.Sleep(noticeTime)
	}
	s.start(A, B, C)
}

// forgetACopy gives A a copy from before an override, whose last leap the shard has forgotten. All three are down then.
func (s *shard) forgetACopy() values {
	s.beginWithoutWitnesses()
	s.restartAll()
	old := s.backup(A)
	s.goOnWithout(C)
	for range 3 {
		s.restartAll()
	}
	written := s.fill("new", 3)
	written[x] = 1
	s.expect(written, A, B, C)
	s.crash(A, B, C)
	s.restore(A, old)
	return written
}

func TestOneOldCopyHaltsNoShardThatHasForgottenIt(t *testing.T) {
	for _, late := range []int{raft.None, A, B, C} {
		inShard(t, options{}, func(s *shard) {
			written := s.forgetACopy()
			s.startWithLate(late)
			s.awaitReady(A, B, C)
			s.expect(written, A, B, C)
		})
	}
}

func TestAnOverrideGoesOnBesideACopyThatTheShardHasForgotten(t *testing.T) {
	for _, order := range [][]int{{A, B}, {B, A}} {
		inShard(t, options{}, func(s *shard) {
			written := s.forgetACopy()
			s.start(A, B)
			s.override(order[0])
			s.override(order[1])
			s.awaitReady(A, B)
			s.expect(written, A, B)
		})
	}
}

// The replica that was given up has no branch of its own.
func TestADiskIsSetAsideAfterAnyNumberOfOverrides(t *testing.T) {
	for _, knows := range []uint64{version3, version4} {
		for _, restarted := range [][]int{{C}, {A, B, C}} {
			for _, overrides := range []int{1, 2, 5} {
				inShard(t, options{knows: knows}, func(s *shard) {
					s.beginWithoutWitnesses()
					s.restartAll()
					written := values{x: 1}
					for i := range overrides {
						s.goOnWithout(C)
						maps.Copy(written, s.fill(fmt.Sprint("new", i), 3))
					}
					s.crash(restarted...)
					for _, i := range restarted {
						s.machines[i].knows = 0
					}
					s.start(restarted...)
					s.expectSetAsideOnly(C, written)
				})
			}
		}
	}
}

func TestAReplicaThatRanOnCutOffSetsItsDiskAsideForPeersThatStart(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.beginWithoutWitnesses()
		s.isolate(C)
		s.crash(A, B)
		s.start(A, B)
		s.override(A)
		s.override(B)
		s.awaitReady(A, B)
		written := s.fill("new", 3)
		written[x] = 1
		s.crash(A, B)
		s.healAll()
		s.start(A, B)
		s.expectSetAsideOnly(C, written)
	})
}

// The override has gone on from a copy that is older than the shard's last start.
func TestADiskThatHasLeaptSinceTheForkIsSetAsideForAShardThatRuns(t *testing.T) {
	forEachLength(t, func(s *shard, writes int) {
		copies := s.beginWithoutWitnesses()
		s.restartAll()
		s.fill("old", 20)
		s.restore(C, copies[C])
		s.wipe(A)
		s.goOnWithout(B)
		written := s.fill("new", writes)
		written[x] = 1
		s.start(B)
		s.expectSetAsideOnly(B, written)
	})
}

// A blank disk believes the first peer that it meets, and repeats what that has said.
func TestAReplicaIsNotGivenUpOnTheWordOfABlankDisk(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		written := s.branchByOverrides(2, 5)
		s.wipe(A)
		heal := s.cut(s.machines[A].node, s.machines[C].node)
		s.start(A, B)
		time.Sleep(noticeTime)
		heal()
		if time.Sleep(time.Minute); s.has(C, datadir.OverriddenDir) {
			s.t.Fatal("the only disk with the last writes is set aside")
		}
		s.wipe(A, B)
		s.start(A, B)
		s.awaitReady(A, B, C)
		s.expect(written, A, B, C)
	})
}

// The first override gives up C, and B is gone before it has ended.
func TestAnOverrideFollowsOneThatOnlyABlankDiskRemembers(t *testing.T) {
	for _, order := range [][]int{{A, C}, {C, A}} {
		inShard(t, options{}, func(s *shard) {
			s.beginWithoutWitnesses()
			s.wipe(A, B, C)
			s.start(A, B)
			s.override(A)
			s.crash(A, B)
			s.start(A, C)
			s.override(order[0])
			s.override(order[1])
			s.awaitReady(A, C)
		})
	}
}
