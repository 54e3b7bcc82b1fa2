package replica

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/override"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/recovery"
	"kestrelgrid.example/sluice/internal/write"
)

// A story is a shard, and what that must hold.
type story struct {
	*shard
	want values
	// first has the disks as they were after the first write.
	first [raft.Size]*vfs.MemFS
}

// inStory runs test on a shard that has saved x. The roots tell of no saved write, as if they had restarted.
func inStory(t *testing.T, o options, test func(*story)) {
	t.Helper()
	inShard(t, o, func(shard *shard) {
		s := &story{shard: shard, want: values{x: 1}}
		s.forgetLastSaved()
		s.save(x.with(1))
		s.settle(A, B, C)
		for i := range s.first {
			s.first[i] = s.backup(i)
		}
		test(s)
	})
}

// forEach runs each case of a table on long logs, and on logs that are trimmed.
func forEach[Case any](t *testing.T, cases map[string]Case, test func(*story, Case)) {
	t.Helper()
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed, limits := range []limits{{}, tinyLimits} {
				inStory(t, options{seed: uint64(seed), limits: limits}, func(s *story) { test(s, c) })
			}
		})
	}
}

// settle waits until the stores of the replicas hold just what they must, durably.
func (s *story) settle(replicas ...int) {
	s.t.Helper()
	s.awaitReady(replicas...)
	s.expect(s.want, replicas...)
	s.flush(replicas...)
}

// write saves samples that must stay.
func (s *story) write(name string, count int, replicas ...int) {
	s.t.Helper()
	s.awaitReady(replicas...)
	maps.Copy(s.want, s.fill(name, count))
	s.settle(replicas...)
}

// writeInVain saves samples that an override will give up.
func (s *story) writeInVain(replicas ...int) {
	kept := maps.Clone(s.want)
	s.write("lost", 20, replicas...)
	s.want = kept
}

// startAndOverride starts the replicas that are down, and requires that one override makes all of these ready.
func (s *story) startAndOverride(replicas ...int) {
	s.t.Helper()
	s.start(replicas...)
	time.Sleep(noticeTime)
	s.mustOverride()
	s.awaitReady(replicas...)
}

// goOnWithout cuts the power of a whole shard, and gives one replica up.
func (s *story) goOnWithout(absent int) {
	s.t.Helper()
	s.crash(A, B, C)
	peers := raft.Peers(absent)
	s.startAndOverride(peers[:]...)
}

// restartAll makes the term leap, so many times.
func (s *story) restartAll(times int) {
	for range times {
		s.crash(A, B, C)
		s.start(A, B, C)
		s.awaitReady(A, B, C)
		s.save(x.with(1))
	}
}

// finish requires that all three take more writes, and that only the given replicas have set their stores aside.
func (s *story) finish(setAside ...int) {
	s.t.Helper()
	s.start(A, B, C)
	s.write("end", 3, A, B, C)
	for i := range raft.Size {
		if has := s.has(i, datadir.OverriddenDir+"/"+datadir.StoreDir); has != slices.Contains(setAside, i) {
			s.t.Errorf("%s has set its store aside: %t", letter(i), has)
		}
	}
}

// giveUpB has a blank A and C's first copy go on without the writes of B, which leave takes away.
func (s *story) giveUpB(leave func(int)) {
	s.restartAll(1)
	s.writeInVain(A, B, C)
	leave(B)
	s.wipe(A)
	s.restore(C, s.first[C])
	s.startAndOverride(A, C)
}

func (s *story) crashB(int) { s.crash(B) }

func TestADiskThatWasGivenUpIsSetAside(t *testing.T) {
	long.Only(t)
	t.Parallel()
	losses := map[string]func(*story){
		"whole":       func(s *story) { s.giveUpB(s.crashB) },
		"running on":  func(s *story) { s.giveUpB(s.isolate) },
		"without log": func(s *story) { s.giveUpB(s.crashB); s.replaceFolder(B, datadir.LogDir, nil) },
		"beside a later log": func(s *story) {
			s.giveUpB(s.crashB)
			old := s.backup(B)
			s.wipe(B)
			s.start(B)
			s.settle(B)
			s.crash(B)
			s.replaceFolder(B, datadir.StoreDir, old)
		},
		"three overrides ago": func(s *story) {
			s.giveUpB(s.crashB)
			old := s.backup(B)
			for range 2 {
				s.wipe(B)
				s.start(B)
				s.settle(A, B, C)
				s.goOnWithout(B)
			}
			s.restore(B, old)
		},
		"with an override of its own": func(s *story) {
			s.goOnWithout(C)
			s.writeInVain(A, B)
			s.crash(B)
			s.wipe(A)
			s.startAndOverride(A, C)
		},
	}
	for _, writes := range []int{1, 40} { // the shard's log is then shorter than the disk's, or longer
		for _, restarted := range [][]int{nil, {A, C}} {
			t.Run(fmt.Sprint(writes, " writes, restart of ", restarted), func(t *testing.T) {
				forEach(t, losses, func(s *story, lose func(*story)) {
					lose(s)
					s.write("new", writes, A, C)
					s.crash(restarted...)
					s.healAll()
					s.finish(B)
				})
			})
		}
	}
}

func TestADiskWithNothingBeyondAnOverrideIsKept(t *testing.T) {
	inStory(t, options{}, func(s *story) {
		s.goOnWithout(C)
		s.write("new", 3, A, B)
		if s.finish(raft.None); s.count(wire.Snapshot) > 0 {
			s.t.Error("it was refilled")
		}
	})
}

func TestOneOverrideGoesOnFromTheCurrentHistory(t *testing.T) {
	long.Only(t)
	afterRestarts(t, options{}, map[string]func(s *story, givenUp *vfs.MemFS) (present []int, setAside int){
		"beside a copy that was given up": func(s *story, givenUp *vfs.MemFS) ([]int, int) {
			s.restore(B, givenUp)
			return []int{A, B}, B
		},
		"beside a store that was given up": func(s *story, givenUp *vfs.MemFS) ([]int, int) {
			s.restore(B, givenUp)
			s.replaceFolder(B, datadir.LogDir, nil)
			return []int{A, B}, B
		},
		"beside a copy that it continues": func(s *story, _ *vfs.MemFS) ([]int, int) {
			s.restore(C, s.first[C])
			return []int{A, C}, raft.None
		},
		"beside two copies": func(s *story, givenUp *vfs.MemFS) ([]int, int) {
			s.restore(B, givenUp)
			s.restore(C, s.first[C])
			return []int{A, B, C}, B
		},
	}, func(s *story, putBack func(*story, *vfs.MemFS) ([]int, int), restart func() bool) {
		s.giveUpB(s.crashB)
		givenUp := s.backup(B)
		s.wipe(B)
		forgot := restart()
		s.write("new", 3, A, B, C)
		s.crash(A, B, C)
		present, setAside := putBack(s, givenUp)
		s.start(present...)
		if time.Sleep(time.Minute); len(present) < raft.Size && s.status(A).Voting {
			s.t.Error("A has recovered from a copy")
		}
		if s.override(); s.awaitReady(present...) > noticeTime {
			s.t.Error("the override is slow to take effect")
		}
		if forgot && slices.Contains(present, C) { // nothing shows any more that its copy is continued
			s.finish(setAside, C)
		} else {
			s.finish(setAside)
		}
	})
}

// keepOnlyTheStoreOfA leaves the last writes only there, and requires that an override keeps them. A nil disk is blank.
func (s *story) keepOnlyTheStoreOfA(logOfA, diskOfB *vfs.MemFS) {
	s.t.Helper()
	s.crash(A, B, C)
	s.replaceFolder(A, datadir.OverriddenDir, nil)
	s.replaceFolder(A, datadir.LogDir, logOfA)
	if s.wipe(B, C); diskOfB != nil {
		s.restore(B, diskOfB)
	}
	s.startAndOverride(A, B, C)
	if s.write("fresh", 40, A, B, C); s.has(A, datadir.OverriddenDir+"/"+datadir.StoreDir) {
		s.t.Error("the only store with the last writes is set aside")
	}
}

func TestAnOverrideKeepsAStoreThatIsAheadOfEveryLog(t *testing.T) {
	long.Only(t)
	// A is given up twice. The copies are from before, from between, and from after its return.
	type copies struct{ firstA, earlyB, lateA, lateB *vfs.MemFS }
	afterRestarts(t, options{}, map[string]func(copies) (logOfA, diskOfB *vfs.MemFS){
		"no other is left":              func(copies) (_, _ *vfs.MemFS) { return nil, nil },
		"its log is gone":               func(c copies) (_, _ *vfs.MemFS) { return nil, c.lateB },
		"its log is older":              func(c copies) (_, _ *vfs.MemFS) { return c.lateA, c.lateB },
		"its log is of another history": func(c copies) (_, _ *vfs.MemFS) { return c.firstA, c.lateB },
		"its peer is of another":        func(c copies) (_, _ *vfs.MemFS) { return nil, c.earlyB },
	}, func(s *story, choose func(copies) (_, _ *vfs.MemFS), restart func() bool) {
		c := copies{firstA: s.first[A]}
		s.goOnWithout(A)
		s.write("away", 9, B, C)
		c.earlyB = s.backup(B)
		s.finish(raft.None)
		s.goOnWithout(A)
		s.wipe(A)
		restart()
		s.write("back", 9, A, B, C)
		c.lateA, c.lateB = s.backup(A), s.backup(B)
		s.write("last", 9, A, B, C)
		s.keepOnlyTheStoreOfA(choose(c))
		s.restartAll(1)
		s.settle(A, B, C)
	})
}

func TestACopyFromBeforeAStoreWentOnAloneCostsNoWrite(t *testing.T) {
	long.Only(t)
	forEach(t, map[string]func(*story){
		"whole":               func(*story) {},
		"without its log":     func(s *story) { s.replaceFolder(C, datadir.LogDir, nil) },
		"beside a blank disk": func(s *story) { s.wipe(A); s.startAndOverride(A, B, C) },
	}, func(s *story, then func(*story)) {
		s.write("last", 9, A, B, C)
		old := s.backup(C)
		s.keepOnlyTheStoreOfA(nil, nil)
		s.crash(A, B, C)
		s.restore(C, old)
		then(s)
		s.finish(C)
	})
}

// The first override gives up C, and B is gone before it has ended.
func TestAnOverrideFollowsOneOfBlankDisks(t *testing.T) {
	inStory(t, options{}, func(s *story) {
		s.wipe(A, B, C)
		clear(s.want)
		s.start(A, B)
		s.overrideOnceBlocked(A)
		s.crash(A, B)
		s.startAndOverride(A, C)
		s.finish(raft.None)
	})
}

func TestAReplicaThatHasLostItsLogLendsNoCopyOfItsStore(t *testing.T) {
	inStory(t, options{}, func(s *story) {
		s.writeInVain(A, B, C)
		s.crash(A)
		s.replaceFolder(A, datadir.LogDir, nil)
		s.wipe(B)
		s.restore(C, s.first[C])
		s.start(A, B, C)
		s.await("blocked", func() bool { return s.status(B).Blocked })
		for source, lends := range map[int]bool{A: false, C: true} {
			_, err := s.live(source).session.Load().lender.Answer(s.t.Context(), B, []byte(`{"ID": 1, "Bytes": 100}`))
			if lends != (err == nil) {
				s.t.Errorf("%s answers %v, and should lend: %t", letter(source), err, lends)
			}
		}
	})
}

// A power cut costs the survivor's log its last commits, which its store has.
func TestAnOverrideEndsThoughTheSurvivorsStoreIsAheadOfItsCommit(t *testing.T) {
	inStory(t, options{limits: tinyLimits}, func(s *story) {
		s.write("x", 30, A, B, C)
		m := s.machines[A]
		onStateSync := func(do func()) {
			m.intercept(func(op errorfs.Op) error {
				if strings.HasSuffix(op.Path, "log/state") && op.Kind == errorfs.OpFileSyncData {
					do()
				}
				return nil
			})
		}
		var isSynced atomic.Bool // a trim or a probe does that, and leaves no commit to lose
		onStateSync(func() { isSynced.Store(true) })
		maps.Copy(s.want, s.fill("y", 3))
		for s.expect(s.want, A, B, C); isSynced.Swap(false); s.expect(s.want, A, B, C) {
			maps.Copy(s.want, s.fill(fmt.Sprint("y", len(s.want)), 1))
		}
		onStateSync(func() {
			s.plug(m.node, nil)
			m.faults.remains.CompareAndSwap(nil, survivors(m.disk, 0, 0))
		})
		s.must(s.storeOf(A).Flush(s.t.Context()))
		time.Sleep(time.Second)
		s.crash(A, C)
		m.intercept(nil)
		s.wipe(B)
		s.start(A, B)
		if v := s.live(A).session.Load().view.Load(); v.Stored <= v.Commit.Index {
			s.t.Fatalf("the store is not ahead of the commit: %+v", v.Status)
		}
		s.startAndOverride(A, B)
		s.finish(raft.None)
	})
}

// C's disk is slow to take what it has fetched. Meanwhile its peers lose theirs, and an operator overrides.
// Whether or not C keeps what it has fetched, all must end alike.
func TestAnOverrideWaitsForWhatAStoreIsAboutToGet(t *testing.T) {
	long.Only(t)
	for name, begin := range map[string]func(*story) (isLast func(errorfs.Op) bool){
		"a refill": func(s *story) func(errorfs.Op) bool {
			s.leaveCBehind(s.want)
			return func(op errorfs.Op) bool {
				return op.Kind == errorfs.OpRemoveAll && strings.HasSuffix(op.Path, "/"+datadir.StoreDir)
			}
		},
		"a mend": func(s *story) func(errorfs.Op) bool {
			node := s.machines[C].node
			s.impose(false, func(r route) bool { return strings.HasSuffix(r.method, wire.Raft) && r.to == node })
			_, err := s.writers[0].Replace(s.t.Context(), []write.Series{x.with(-1)})
			s.must(err)
			delete(s.want, x) // a mend from ahead of the seed's log is undone, and its samples are given up
			s.damage(C, s.files(C, "store/*.samples")[0], 10, 1)
			return func(op errorfs.Op) bool {
				return (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(op.Path, ".samples")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inStory(t, options{limits: tinyLimits, preferred: new(A)}, func(s *story) {
				s.await("led by A", func() bool { return s.leading() == A })
				isLast, resumed := begin(s), make(chan struct{})
				var isHeld atomic.Bool
				s.machines[C].intercept(func(op errorfs.Op) error {
					if isLast(op) && !isHeld.Swap(true) {
						<-resumed
					}
					return nil
				})
				s.start(C)
				s.await("held up", func() bool { s.read(C, 0); return isHeld.Load() })
				time.AfterFunc(time.Minute, func() { close(resumed) })
				s.wipe(A, B)
				s.healAll()
				s.start(A)
				s.await("overridden", func() bool { s.override(); time.Sleep(noticeTime); return s.areReady([]int{A, C}) })
				s.finish(raft.None)
			})
		})
	}
}

func TestAnOverrideGivesUpNoReplicaThatRuns(t *testing.T) {
	long.Only(t)
	refuse := func(refusal error) func(*story) {
		return func(s *story) {
			s.crash(C)
			refuser := s.newEndpoint(s.machines[C].node)
			for _, method := range []string{wire.Raft, wire.Identify, override.SurveyCall} {
				refuser.Handle(method, func(context.Context, *topology.Node, []byte) ([]byte, error) { return nil, refusal })
			}
			s.plug(refuser.node, refuser)
		}
	}
	for verdict, part := range map[string]func(*story){
		"storage-0-c is running, and is not given up": func(s *story) {
			s.cut(s.machines[A].node, s.machines[C].node)
			s.cut(s.machines[B].node, s.machines[C].node)
		},
		"this server cannot reach it": func(s *story) {
			s.cut(s.machines[A].node, s.machines[C].node)
			s.cut(s.topology.Tier(1)[0], s.machines[C].node)
		},
		"renew that":            refuse(fault.New(fault.Unavailable, "refused").Because(fault.CertificateRefused)),
		"runs an older release": refuse(fault.New(fault.Unavailable, "unknown").Because(fault.Unserved)),
		"mend that, or stop it": refuse(fault.New(fault.MemoryBudget, "too many links")),
	} {
		t.Run(verdict, func(t *testing.T) {
			inStory(t, options{}, func(s *story) {
				s.crash(A, B)
				part(s)
				s.start(A, B)
				time.Sleep(noticeTime)
				root := s.topology.Tier(1)[0]
				verdicts, err := override.Run(s.t.Context(), override.Config{
					Topology: s.topology, Network: s.process(root), Placer: s.roots[0], Log: slog.New(slog.DiscardHandler), Random: seeded(1),
				}, []int{0})
				if time.Sleep(time.Minute); !strings.Contains(fmt.Sprint(verdicts), verdict) || s.live(A).LastLoss() > 0 {
					s.t.Errorf("the override gives %+v, %v", verdicts, err)
				}
			})
		})
	}
}

// loseAllDisks leaves the three replicas blocked.
func (s *story) loseAllDisks() {
	s.crash(A, B, C)
	s.wipe(A, B, C)
	s.start(A, B, C)
	time.Sleep(noticeTime)
}

func TestAnOverrideTakesEmptyDisksThatLearnTheirFoundingMeanwhile(t *testing.T) {
	inStory(t, options{}, func(s *story) {
		s.loseAllDisks()
		s.mustOverride()
		s.awaitReady(A, B, C)
		time.Sleep(time.Minute) // for the roots to get a copy of the map

		s.loseAllDisks()
		var lift func()
		lift = s.impose(true, func(r route) bool {
			if r.method == override.FreezeCall {
				time.AfterFunc(recovery.PollEvery*5/4, lift) // they have heard from the rebuilt map by then
			}
			return r.method == override.FreezeCall
		})
		s.mustOverride()
		s.awaitReady(A, B, C)
	})
}
