package replica

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/apply"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/scrub"
)

// A rejoining is a shard that has once given up A, which has long been back and has all that was written.
type rejoining struct {
	*shard
	written values
	// earlyA is a copy of A's disk from before the override, and earlyB one of B's from while A was away.
	// The late ones are from after A's return.
	earlyA, lateA, earlyB, lateB *vfs.MemFS
}

func (s *shard) giveUpAndRejoin() *rejoining {
	r := &rejoining{shard: s, written: values{}}
	r.write("first", A, B, C)
	r.earlyA = s.backup(A)
	s.goOnWithout(A)
	r.write("away", B, C)
	r.earlyB = s.backup(B)
	s.start(A)
	s.awaitReady(A, B, C)
	r.write("back", A, B, C)
	r.lateA, r.lateB = s.backup(A), s.backup(B)
	r.write("last", A, B, C)
	return r
}

func (r *rejoining) write(name string, replicas ...int) {
	maps.Copy(r.written, r.fill(name, 9))
	r.expect(r.written, replicas...)
	r.flush(replicas...)
}

const lastWritesAreGone = "the only store with the last writes is set aside"

// loseAllButItsStore leaves the last writes only in A's store. All three are down then.
func (r *rejoining) loseAllButItsStore(logOfA, diskOfB *vfs.MemFS) {
	r.crash(A, B, C)
	r.replaceFolder(A, datadir.LogDir, logOfA)
	r.restore(B, diskOfB)
	r.wipe(C)
}

// overrideBesideItsStore requires that an override keeps those writes.
func (r *rejoining) overrideBesideItsStore() {
	r.start(A, B, C)
	r.override(C)
	if r.awaitReady(A, B, C); r.has(A, datadir.OverriddenDir+"/"+datadir.StoreDir+".2") {
		r.t.Fatal(lastWritesAreGone)
	}
	r.write("fresh", A, B, C)
}

func TestAStoreIsNotSetAsideForAnOverrideThatItHasRejoined(t *testing.T) {
	for name, logOfA := range map[string]func(*rejoining) *vfs.MemFS{
		"no log":                         func(*rejoining) *vfs.MemFS { return nil },
		"a log from before the override": func(r *rejoining) *vfs.MemFS { return r.earlyA },
		"a log from after its return":    func(r *rejoining) *vfs.MemFS { return r.lateA },
	} {
		t.Run(name, func(t *testing.T) {
			inShard(t, options{}, func(s *shard) {
				r := s.giveUpAndRejoin()
				r.loseAllButItsStore(logOfA(r), r.lateB)
				r.overrideBesideItsStore()
			})
		})
	}
}

func TestAStoreIsNotSetAsideForACopyThatHasMissedItsReturn(t *testing.T) {
	for name, late := range map[string]int{"at once": raft.None, "the blank disk tells it": B, "the copy tells it": C} {
		t.Run(name, func(t *testing.T) {
			inShard(t, options{}, func(s *shard) {
				r := s.giveUpAndRejoin()
				r.loseAllButItsStore(nil, r.earlyB)
				if late != raft.None {
					heal := s.cut(s.machines[A].node, s.machines[late].node)
					s.start(A, B, C)
					time.Sleep(noticeTime)
					heal()
				}
				r.overrideBesideItsStore()
			})
		})
	}
}

// The copy that fills a store must name the term too, since a crash may come before the replica does.
func TestARefilledStoreShowsItsBranchAtOnce(t *testing.T) {
	inShard(t, options{limits: tinyLimits}, func(s *shard) {
		s.beginWithoutWitnesses()
		s.goOnWithout(A)
		s.fill("away", 60)
		s.flush(B, C)
		s.wipe(A)
		s.start(A)
		s.machines[A].intercept(func(op errorfs.Op) error {
			if strings.Contains(op.Path, datadir.StoreDir+"/"+eraPrefix) {
				return syscall.ENOSPC
			}
			return nil
		})
		s.awaitReady(A)
		if own, peers := s.files(A, termFiles), s.files(B, termFiles); len(own) != 1 || !slices.Equal(own, peers) {
			s.t.Errorf("the copy has %v, and its source %v", own, peers)
		}
	})
}

// refillAfterTwoOverrides requires that A's store stays beside a copy from the first, after more starts of the shard.
func (s *shard) refillAfterTwoOverrides(starts int) {
	s.beginWithoutWitnesses()
	s.restartAll() // the first leap is never forgotten
	r := &rejoining{shard: s, written: values{x: 1}}
	s.goOnWithout(A)
	r.write("away", B, C)
	r.earlyB = s.backup(B)
	s.goOnWithout(A)
	s.start(A)
	s.awaitReady(A, B, C)
	for range starts {
		s.restartAll()
	}
	s.wipe(A)
	s.start(A)
	s.awaitReady(A, B, C)
	r.write("last", A, B, C)
	r.loseAllButItsStore(nil, r.earlyB)
	s.start(A, B, C)
	if time.Sleep(time.Minute); s.has(A, datadir.OverriddenDir) {
		s.t.Fatal(lastWritesAreGone)
	}
	s.crash(A, B, C)
	r.overrideBesideItsStore()
}

func TestARefilledStoreShowsAnEarlierOverride(t *testing.T) {
	for _, limits := range []limits{{}, tinyLimits} { // from the peers' logs, and from a store
		inShard(t, options{limits: limits}, func(s *shard) { s.refillAfterTwoOverrides(0) })
	}
}

func TestARefilledStoreShowsAnEarlierOverrideThatTheLogsHaveForgotten(t *testing.T) {
	knownbug.Expect(t, lastWritesAreGone, func(t *testing.T) {
		inShard(t, options{limits: tinyLimits}, func(s *shard) { s.refillAfterTwoOverrides(len(raft.Leaps{})) })
	})
}

const termFiles = datadir.StoreDir + "/" + termPrefix + "*"

// forgetTerms leaves a store as an override of an earlier release does.
func (s *shard) forgetTerms(replica int) {
	for _, path := range s.files(replica, termFiles) {
		s.must(s.machines[replica].disk.Remove(path))
	}
}

func TestAStoreOfAnEarlierReleaseIsNotSetAsideForAnOverrideThatItHasRejoined(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		r := s.giveUpAndRejoin()
		r.loseAllButItsStore(nil, r.lateB)
		s.forgetTerms(A)
		r.overrideBesideItsStore()
	})
}

func TestAStoreShowsItsBranchAfterAnOverrideOfAnEarlierRelease(t *testing.T) {
	knownbug.Expect(t, lastWritesAreGone, func(t *testing.T) {
		inShard(t, options{}, func(s *shard) {
			r := s.giveUpAndRejoin()
			r.loseAllButItsStore(nil, r.earlyB)
			s.forgetTerms(A)
			r.overrideBesideItsStore()
		})
	})
}

// branchInOneEra has A go on from an old copy and take some writes, and then the shard without A. Both reach the same era.
// It returns A's disk without its log, and what the shard holds.
func (s *shard) branchInOneEra(writes int) (other *vfs.MemFS, written values) {
	copies := s.beginWithoutWitnesses()
	written = s.fill("kept", 20)
	written[x] = 1
	s.expect(written, A, B, C)
	s.crash(A, B, C)
	s.restore(A, copies[A])
	s.wipe(B)
	s.goOnWithout(C)
	s.fill("other", writes)
	time.Sleep(time.Second)
	s.flush(A)
	s.wipe(B)
	s.goOnWithout(A)
	maps.Copy(written, s.fill("new", 3))
	s.replaceFolder(A, datadir.LogDir, nil)
	return s.backup(A), written
}

// rejoinOnABlankDisk makes the shard remember that A is back.
func (s *shard) rejoinOnABlankDisk(written values) {
	s.wipe(A)
	s.start(A)
	s.awaitReady(A, B, C)
	maps.Copy(written, s.fill("back", 3))
	s.expect(written, A, B, C)
}

// The store ends before the shard's override, or beyond its log.
const shorterBranch, longerBranch = 2, 60

func TestAStoreOfAnotherBranchIsSetAsideThoughItHasTheSameEra(t *testing.T) {
	for _, writes := range []int{shorterBranch, longerBranch} {
		inShard(t, options{}, func(s *shard) {
			_, written := s.branchInOneEra(writes)
			s.crash(B, C)
			s.start(A, B, C)
			s.expectSetAsideOnly(A, written)
		})
	}
}

func TestAShorterStoreOfAnotherBranchIsSetAsideThoughItsReplicaHasRejoined(t *testing.T) {
	for _, hasTerms := range []bool{true, false} {
		inShard(t, options{}, func(s *shard) {
			other, written := s.branchInOneEra(shorterBranch)
			s.rejoinOnABlankDisk(written)
			if s.restore(A, other); !hasTerms {
				s.forgetTerms(A)
			}
			s.start(A)
			s.expectSetAsideOnly(A, written)
		})
	}
}

func TestALongerStoreOfAnotherBranchIsSetAsideThoughItsReplicaHasRejoined(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		other, written := s.branchInOneEra(longerBranch)
		s.rejoinOnABlankDisk(written)
		s.restore(A, other)
		s.start(A)
		if time.Sleep(time.Minute); s.status(A).Blocked {
			s.t.Fatal("it asks for an override, which would adopt that store")
		}
		s.expectSetAsideOnly(A, written)
	})
}

// branchBesideItsReplica has A and B go on without C, and then C and a blank A without B, which is refilled.
// It returns A's disk from the first branch, and what the shard holds. Both are in the same era.
func (s *shard) branchBesideItsReplica(writes int) (other *vfs.MemFS, written values) {
	copies := s.beginWithoutWitnesses()
	written = s.fill("kept", 20)
	written[x] = 1
	s.expect(written, A, B, C)
	s.crash(A, B, C)
	s.restore(A, copies[A])
	s.wipe(B)
	s.goOnWithout(C)
	s.fill("other", writes)
	time.Sleep(time.Second)
	s.flush(A)
	other = s.backup(A)
	s.wipe(A, B)
	s.goOnWithout(B)
	s.start(B)
	s.awaitReady(A, B, C)
	maps.Copy(written, s.fill("new", 30))
	s.expect(written, A, B, C)
	s.crash(A)
	return other, written
}

func TestAStoreOfAnotherBranchIsSetAsideThoughItsReplicaWasNeverGivenUp(t *testing.T) {
	for _, hasLog := range []bool{false, true} {
		for _, writes := range []int{shorterBranch, longerBranch / 2, longerBranch} {
			t.Run(fmt.Sprintf("log %t, %d writes", hasLog, writes), func(t *testing.T) {
				inShard(t, options{}, func(s *shard) {
					other, written := s.branchBesideItsReplica(writes)
					if s.replaceFolder(A, datadir.StoreDir, other); !hasLog {
						s.replaceFolder(A, datadir.LogDir, nil)
					}
					s.start(A)
					s.expectSetAsideOnly(A, written)
				})
			})
		}
	}
}

// Nothing shows which branch is the later.
func TestAStoreOfAnotherBranchHaltsAShardThatStarts(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		other, _ := s.branchBesideItsReplica(longerBranch)
		s.crash(B, C)
		s.restore(A, other)
		s.replaceFolder(A, datadir.LogDir, nil)
		s.start(A, B, C)
		s.expectHalt()
	})
}

// Blank disks know of no era, so only the store can keep the shard from entering its eras again.
func TestAnAdoptedStoreGoesOnInALaterEra(t *testing.T) {
	for name, overridden := range map[string][]int{"the store's replica is overridden first": {A, C}, "its call is late": {C}} {
		t.Run(name, func(t *testing.T) {
			inShard(t, options{}, func(s *shard) {
				s.impose(false, func(r route) bool { return r.method == wire.Witness })
				r := s.giveUpAndRejoin()
				before := s.live(A).Era()
				s.crash(A, B, C)
				s.replaceFolder(A, datadir.LogDir, nil)
				s.wipe(B, C)
				s.start(A, B, C)
				for _, replica := range overridden {
					s.override(replica)
				}
				s.awaitReady(A, B, C)
				if r.write("fresh", A, B, C); s.live(A).Era() <= before {
					s.t.Errorf("era %d follows era %d", s.live(A).Era(), before)
				}
			})
		})
	}
}

// adoptAfterOverrides gives up one replica some times, and then goes on from A's store alone.
// It returns a copy of C's disk from just before that. All three are down then.
func (s *shard) adoptAfterOverrides(absent, overrides int) (*rejoining, *vfs.MemFS) {
	s.beginWithoutWitnesses()
	for range overrides {
		s.goOnWithout(absent)
	}
	s.start(absent)
	s.awaitReady(A, B, C)
	r := &rejoining{shard: s, written: values{x: 1}}
	r.write("back", A, B, C)
	old := s.backup(C)
	r.loseAllButItsStore(nil, old)
	s.wipe(B)
	s.start(A, B, C)
	s.override(A) // each call begins an era, as in goOnWithout
	r.overrideBesideItsStore()
	s.crash(A, B, C)
	return r, old
}

func TestACopyFromBeforeAnAdoptionSetsNoSoundDiskAside(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		r, old := s.adoptAfterOverrides(B, 2)
		s.restore(C, old)
		s.wipe(A)
		heal := s.cut(s.machines[B].node, s.machines[C].node) // so that the blank disk speaks for the copy
		s.start(A, C)
		time.Sleep(noticeTime)
		s.start(B)
		time.Sleep(noticeTime)
		heal()
		if time.Sleep(time.Minute); s.has(B, datadir.OverriddenDir+"/"+datadir.StoreDir+".2") {
			s.t.Fatal(lastWritesAreGone)
		}
		s.override(A)
		s.awaitReady(A, B, C)
		r.write("end", A, B, C)
	})
}

func TestAStoreFromBeforeAnAdoptionHaltsNoShard(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		r, old := s.adoptAfterOverrides(A, 1)
		s.restore(C, old)
		s.replaceFolder(C, datadir.LogDir, nil)
		s.start(A, B, C)
		s.awaitReady(A, B, C)
		r.write("end", A, B, C)
	})
}

// A store may name the terms of an era and still enter it again. Here the files of its eras are removed to that end.
func TestAStoreThatEntersItsErasAgainStays(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.impose(false, func(r route) bool { return r.method == wire.Witness })
		r := s.giveUpAndRejoin()
		first := raft.Era(s.status(A).Term)
		goOnFromA := func() {
			s.wipe(B, C)
			r.overrideBesideItsStore()
			s.restartAll()
			r.written[x] = 1
			s.flush(A)
			s.crash(A, B, C)
		}
		s.crash(A)
		for range 2 {
			s.replaceFolder(A, datadir.LogDir, nil)
			for _, path := range s.files(A, datadir.StoreDir+"/"+eraPrefix+"[0-9]*") {
				s.must(s.machines[A].disk.Remove(path))
			}
			goOnFromA()
		}
		old := s.backup(A)
		goOnFromA()
		s.restore(A, old)
		s.start(A, B, C)
		s.awaitReady(A, B, C)
		r.write("end", A, B, C)
		if era := raft.Era(s.status(A).Term); era != first || s.has(A, datadir.OverriddenDir+"/"+datadir.StoreDir+".2") {
			s.t.Errorf("the store is set aside, or era %d is not %d", era, first)
		}
	})
}

// B takes only a sound copy, and its peers give up no sample while B may yet catch up.
func TestAnOverrideGivesUpDamageBesideAnOldDiskThatNeedsARefill(t *testing.T) {
	const symptom = "no override gives up the damage"
	knownbug.Expect(t, symptom, func(t *testing.T) {
		inShard(t, options{limits: tinyLimits}, func(s *shard) {
			old := s.beginWithoutWitnesses()[B]
			s.restartAll() // so that the copy is known to be old
			path := s.sealDay(newMeterDay(daysAgo(10), 20, 50), A, B, C)[C]
			s.fill("later", 60) // so that no log holds the day
			s.flush(A, B, C)
			s.crash(A, B, C)
			s.damage(C, path, 10, 1)
			s.wipe(A)
			s.restore(B, old)
			s.start(A, B, C)
			s.override(A)
			overridesHelp := func() bool {
				for range 3 {
					time.Sleep(2 * scrub.MinRest)
					for i := range s.machines {
						_, err := s.live(i).override(s.topology.Tier(1)[0], wire.OverrideRequest{})
						s.must(err)
					}
				}
				time.Sleep(2 * apply.MendTimeout)
				return s.areReady([]int{A, B, C})
			}
			if overridesHelp() {
				return
			}
			stuck := s.describe()
			s.wipe(B) // the runbook's way out
			if s.start(B); !overridesHelp() {
				s.t.Fatalf("the shard stays down without the old disk too: %s", s.describe())
			}
			s.t.Errorf("%s: %s", symptom, stuck)
		})
	})
}
