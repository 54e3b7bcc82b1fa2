package replica

import (
	"errors"
	"fmt"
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
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/override"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/heir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/split"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/write"
)

// A family is one shard that is to become two. Series a and b go to the child, and c and d stay.
type family struct {
	*shard
	saved map[point]float64
	heirs []int
	turn  int64
}

func inFamily(t *testing.T, test func(*family)) {
	t.Helper()
	o := options{healAfter: 10 * time.Minute, growth: growth{1, 2}, syncTime: time.Millisecond}
	o.limits = limits{64 << 10, 1000, 1 << 20, 1 << 20, 500, 1 << 10}
	inShard(t, o, func(s *shard) {
		f := &family{shard: s, saved: map[point]float64{}}
		f.saveMore()
		time.Sleep(time.Second) // until the third replica has it too
		f.flush(A, B, C)
		test(f)
	})
}

// saveMore writes a sample to each series, and returns how long that took.
func (f *family) saveMore() time.Duration {
	var batch []write.Series
	f.turn++
	for _, name := range seriesNames {
		p := point{name, daysAgo(0) + f.turn}
		batch, f.saved[p] = append(batch, p.with(1)), 1
	}
	return f.save(batch...)
}

func (f *family) block(method string) (lift func()) {
	return f.impose(true, func(r route) bool { return r.method == method })
}

// arm has the heirs catch up, and keeps the leader from asking them until letCut.
func (f *family) arm() (letCut func()) {
	letCut = f.block(heir.HoldCall)
	f.must(f.grow(2))
	f.awaitMoves("copied", func() bool {
		f.heirs = slices.DeleteFunc(f.all(), func(i int) bool { return f.seatOf(i).Shard != 1 || f.status(i).Applied == 0 })
		return len(f.heirs) == raft.Size
	})
	f.pass(5 * time.Second)
	return letCut
}

func (f *family) awaitMoment(what string, hasCome func() bool) {
	f.t.Helper()
	for began := time.Now(); !hasCome(); time.Sleep(50 * time.Microsecond) { // no message is quicker
		if time.Since(began) > 5*time.Second {
			f.t.Fatalf("never %s:\n%s", what, f.describe())
		}
	}
}

// awaitPause lets the cut begin, and returns the leader once that has paused its rounds.
func (f *family) awaitPause(letCut func()) (leader int) {
	leader, _, _ = f.leader()
	s := f.live(leader).session.Load()
	letCut()
	f.awaitMoment("paused", func() bool {
		isPausing, _ := eventloop.Ask(s.Ctx, s.Loop, func() func() bool { return func() bool { return s.cutter.IsPausing } })
		return isPausing
	})
	return leader
}

func (f *family) isCut(machine int) bool {
	return f.live(machine).session.Load().store.Load().Residue().Modulus == 2
}

func (f *family) awaitRecord() { f.await("recorded", func() bool { return f.shards() == 2 }) }

func (f *family) half(shard int) map[point]float64 {
	half := maps.Clone(f.saved)
	maps.DeleteFunc(half, func(p point, _ float64) bool { return p.with(0).Key.Shard(2) != shard })
	return half
}

// expectHalves requires that both shards become whole, and show just their own of all that is saved.
func (f *family) expectHalves() {
	f.t.Helper()
	f.awaitMoves("whole", func() bool { return f.areWhole(2) })
	for shard := range 2 {
		f.expect(f.half(shard), f.holders(shard)...)
	}
}

func (f *family) backUpParent() []*vfs.MemFS {
	return []*vfs.MemFS{f.backup(A), f.backup(B), f.backup(C)}
}

// putParentBack gives it the logs and stores of an earlier time, and has an operator accept that.
func (f *family) putParentBack(disks []*vfs.MemFS) {
	f.crash(A, B, C)
	for i, disk := range disks {
		f.replaceFolder(i, datadir.LogDir, disk)
		f.replaceFolder(i, datadir.StoreDir, disk)
	}
	f.start(A, B, C)
	f.overrideOnceBlocked(A)
}

func TestASplitUnderWritesHoldsNoneUpForLong(t *testing.T) {
	inFamily(t, func(f *family) {
		f.arm()()
		for range 400 {
			if took := f.saveMore(); took > time.Second {
				f.t.Errorf("a write has waited for %v", took)
			}
		}
		if f.shards() != 2 {
			f.t.Fatal("the writes have kept the shard from being split")
		}
		f.expectHalves()
		if leader, want := f.status(f.heirs[0]).Leader, f.machines[f.holders(1)[1]].node.Name; leader != want {
			f.t.Errorf("%s leads the child, and not %s", leader, want)
		}
	})
}

func TestAPowerCutAtAnySyncOfASplitLosesNothing(t *testing.T) {
	long.Only(t)
	for syncs := range int32(16) {
		inFamily(t, func(f *family) {
			letCut := f.arm()
			f.saveMore()
			for _, i := range f.heirs {
				var done atomic.Int32
				faults := f.machines[i].faults
				f.machines[i].intercept(func(op errorfs.Op) error {
					isSync := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
					if isSync && (strings.Contains(op.Path, "/store") || strings.Contains(op.Path, "/log")) && done.Add(1) == 1+syncs {
						faults.doomed.Store(1)
					}
					return nil
				})
			}
			letCut()
			time.Sleep(3 * time.Second)
			f.crash(f.all()...)
			f.start(f.all()...)
			f.expectHalves()
		})
	}
}

func TestAnHeirsLogWaitsForItsStore(t *testing.T) {
	inFamily(t, func(f *family) {
		leader := f.awaitPause(f.arm())
		f.awaitMoment("cut", func() bool { return f.isCut(leader) })
		for _, i := range f.heirs {
			f.machines[i].stickStore()
		}
		time.Sleep(time.Second)
		f.crash(f.heirs...)
		f.start(f.heirs...)
		f.expectHalves()
	})
}

func TestNoCutIsMadeWithoutThreeSoundHeirsAndTheMap(t *testing.T) {
	long.Only(t)
	for name, trouble := range map[string]func(*family) (end func()){
		"an heir lags": func(f *family) func() {
			defer f.saveMore()
			return f.impose(true, func(r route) bool {
				return r.to == f.machines[f.heirs[2]].node && r.method == "reply to "+heir.FollowCall
			})
		},
		"an heir has damage": func(f *family) func() {
			f.flush(f.heirs[0])
			f.damage(f.heirs[0], f.files(f.heirs[0], "store/*.samples")[0], 0, 1)
			lift := f.block(heir.SnapshotCall)
			f.await("damaged", func() bool { return f.status(f.heirs[0]).DamagedFiles > 0 })
			return lift
		},
		"the map is down": func(f *family) func() { return f.cutMap() },
	} {
		t.Run(name, func(t *testing.T) {
			inFamily(t, func(f *family) {
				letCut := f.arm()
				end := trouble(f)
				letCut()
				if time.Sleep(10 * time.Second); f.isCut(A) || f.saveMore() > time.Second {
					f.t.Fatal("the shard is cut, or holds up its writes")
				}
				end()
				f.expectHalves()
			})
		})
	}
}

func TestAnElectionInThePauseCallsTheCutOff(t *testing.T) {
	inFamily(t, func(f *family) {
		follower := raft.Peers(f.awaitPause(f.arm()))[0]
		lift := f.block("reply to " + heir.HoldCall)
		f.crash(follower)
		f.start(follower)
		time.Sleep(split.MaxPause / 2)
		lift()
		f.expectHalves()
	})
}

func TestACutOfWhichOneVoterKnowsIsNotRecorded(t *testing.T) {
	inFamily(t, func(f *family) {
		leader := f.awaitPause(f.arm())
		from, to := f.machines[leader].node, f.machines[raft.Peers(leader)[0]].node
		lift := f.impose(true, func(r route) bool {
			return r.method == "reply to "+wire.Raft || r.method == wire.Raft && (r.from != from || r.to != to)
		})
		if time.Sleep(5 * time.Second); !f.isCut(raft.Peers(leader)[0]) || f.isCut(leader) || f.shards() != 1 {
			f.t.Fatalf("the child takes writes that two of its parent's replicas would hide:\n%s", f.describe())
		}
		lift()
		f.expectHalves()
	})
}

func TestACutFailsTheScansThatExpectTheWholeShard(t *testing.T) {
	inFamily(t, func(f *family) {
		open := func() (stream.Source, error) {
			return f.live(A).Scan(f.t.Context(), stream.Scan{Request: stream.Request{End: series.MaxTime}}, selector.Filter{{}})
		}
		overtaken, err := open()
		f.must(err)
		defer overtaken.Close()
		f.arm()()
		f.await("cut", func() bool { return f.isCut(A) })
		for err == nil {
			_, err = overtaken.Next()
		}
		if _, late := open(); fault.ReasonOf(err) != fault.Split || fault.ReasonOf(late) != fault.Split {
			f.t.Errorf("an open scan ends with %v, and a new one begins with %v", err, late)
		}
	})
}

func TestANewSeriesThatACutOvertakesIsNotRefused(t *testing.T) {
	inFamily(t, func(f *family) {
		letCut, p := f.arm(), point{"e", daysAgo(0)}
		f.saveMore()
		leader, _, _ := f.leader()
		turns := &f.live(leader).session.Load().queue.turns
		var replies atomic.Int64
		f.impose(false, func(r route) bool {
			// The first reply is to the edit's declaration. The next asks for the key, and the call with that then waits.
			if r.method == "reply to "+wire.Write && f.shards() == 1 && replies.Add(1) > 1 {
				turns.give(writer{server: "a distant one"})
			}
			return false
		})
		time.AfterFunc(100*time.Millisecond, letCut)
		_, err := f.writers[0].Replace(f.t.Context(), []write.Series{p.with(2)})
		f.must(err)
		f.saved[p] = 2
		f.expectHalves()
	})
}

func TestNoHeirSaysThatItEmptiesItsDisk(t *testing.T) {
	inFamily(t, func(f *family) {
		f.awaitPause(f.arm())
		f.awaitMoment("begun", func() bool {
			for _, heir := range f.heirs {
				if says := f.status(heir).Waiting; strings.Contains(says, "empties") {
					f.t.Fatalf("%c says %q", 'A'+heir, says)
				}
			}
			return f.areReady(f.heirs)
		})
	})
}

func TestTwoHeirsBeginWithoutOneThatDiesAtTheCut(t *testing.T) {
	inFamily(t, func(f *family) {
		leader := f.awaitPause(f.arm())
		f.awaitMoment("cut", func() bool { return f.isCut(leader) })
		f.kill(f.heirs[0])
		f.saveMore()
		f.expect(f.half(1), f.heirs[1:]...)
	})
}

func TestAnHeirsOldDiskIsNotTakenForANewReplica(t *testing.T) {
	inFamily(t, func(f *family) {
		leader := f.awaitPause(f.arm())
		f.awaitMoment("cut", func() bool { return f.isCut(leader) })
		old := f.backup(f.heirs[0])
		f.expectHalves()
		f.saveMore()
		lift := f.block(wire.Raft)
		f.restore(f.heirs[0], old)
		f.start(f.heirs[0])
		if time.Sleep(5 * time.Second); f.read(f.heirs[0], 0) != nil {
			f.t.Error("it answers without a write that it has helped to save")
		}
		lift()
		f.expectHalves()
	})
}

func TestHeirsThatAreReplacedBehindTheLeadersBackKeepTheirCopies(t *testing.T) {
	inFamily(t, func(f *family) {
		f.awaitPause(f.arm())
		lift := f.block(wire.Raft)
		f.must(f.give(heal.Drain, f.heirs...))
		f.pass(1800 * time.Millisecond)
		lift()
		f.awaitRecord()
		f.expectHalves()
	})
}

func TestTheLogIsKeptForAnHeirThatRestarts(t *testing.T) {
	inFamily(t, func(f *family) {
		letCut := f.arm()
		f.flush(f.heirs...)
		copies := f.count(heir.SnapshotCall)
		for range 30 {
			f.saveMore()
		}
		f.crash(f.heirs[0])
		f.flush(A, B, C)
		f.start(f.heirs[0])
		letCut()
		if f.expectHalves(); f.count(heir.SnapshotCall) > copies {
			f.t.Error("the heir has copied the store again")
		}
	})
}

func TestHeirsDropWhatAnOverrideOfTheirParentGivesUp(t *testing.T) {
	inFamily(t, func(f *family) {
		letCut := f.arm()
		disks, kept := f.backUpParent(), maps.Clone(f.saved)
		f.saveMore()
		time.Sleep(time.Second)
		f.putParentBack(disks)
		f.awaitReady(A, B, C)
		f.saved = kept
		letCut()
		f.expectHalves()
		if parent, child := f.live(A).LastLoss(), f.live(f.heirs[0]).LastLoss(); parent == 0 || child != parent {
			f.t.Errorf("the parent names a loss at %d, and the child at %d", parent, child)
		}
	})
}

func TestAParentThatGoesBackBeforeItsCutMakesItAgain(t *testing.T) {
	inFamily(t, func(f *family) {
		disks := f.backUpParent()
		f.arm()()
		f.expectHalves()
		p := point{"a", daysAgo(1)}
		f.save(p.with(2), point{"c", daysAgo(1)}.with(2))
		f.saved[p] = 2

		f.putParentBack(disks)
		for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(time.Millisecond) {
			if shown := f.read(A, 0); shown != nil && shown.modulus == 0 {
				f.t.Fatal("the parent answers for the child's series")
			}
		}
		f.expectHalves()
	})
}

func TestCopiesFromBeforeASplitLoseNothingToNodesThatRememberIt(t *testing.T) {
	long.Only(t)
	inFamily(t, func(f *family) {
		var disks []*vfs.MemFS
		for i := range f.machines {
			disks = append(disks, f.backup(i))
		}
		f.arm()()
		f.expectHalves()
		later := f.layouts[0].Snapshot().Layout()
		f.crash(f.all()...)
		f.restartRoots()
		for i, disk := range disks {
			if !slices.Contains(f.heirs, i) {
				f.restore(i, disk)
				continue
			}
			f.replaceFolder(i, placer.Dir, disk)
			f.replaceFolder(i, datadir.LogDir, nil)
			f.replaceFolder(i, datadir.StoreDir, nil)
		}
		for _, i := range f.all() {
			f.start(i)
			f.machines[i].placer.Adopt(later) // before the parent has started, or the map would refuse it
		}
		if time.Sleep(time.Minute); f.isCut(A) || !f.status(A).Blocked || f.read(A, 0) != nil {
			f.t.Fatalf("the parent does not wait for an operator:\n%s", f.describe())
		}
		began, ofHalf := time.Now(), &reading{modulus: 2 * f.topology.Shards}
		if err := ofHalf.scan(f.t.Context(), f.live(A), 0); err == nil || time.Since(began) >= fetchTimeout {
			f.t.Errorf("a reader that knows of the split has waited %v: %v", time.Since(began), err)
		}

		for range 2 {
			f.expectHalfSplit(0, 1)
			if time.Sleep(time.Minute); f.isCut(A) || !f.status(A).Blocked || f.read(f.heirs[0], 0) != nil {
				f.t.Fatalf("a refused override has had an effect:\n%s", f.describe())
			}
		}

		f.keepsSplit = true
		f.mustOverride()
		f.expect(f.half(0), A, B, C)
		var kept int64
		for _, m := range f.machines[:raft.Size] {
			names, _ := m.disk.List("/data/" + datadir.OverriddenDir) // only the leader has any
			for _, name := range names {
				aside, err := store.Open("/data/"+datadir.OverriddenDir+"/"+name, identity(f.topology, m.node), store.Options{FS: survivors(m.disk, 0, 0)})
				f.must(err)
				slice := aside.Repair.FirstSlice()
				tally, err := aside.Repair.Tally(f.t.Context(), &slice, 0)
				f.must(errors.Join(err, aside.Close()))
				kept = tally.Samples
			}
		}
		if kept != int64(len(f.saved)) {
			f.t.Errorf("%d samples are set aside", kept)
		}
	})
}

// expectHalfSplit requires that an override refuses some shards, since it would drop the child's samples.
func (f *family) expectHalfSplit(shards ...int) {
	f.t.Helper()
	verdicts := f.overrideVerdicts()
	for _, shard := range shards {
		if !slices.ContainsFunc(verdicts, func(v override.Verdict) bool {
			return v.Node == fmt.Sprint("shard ", shard) && v.Failed && strings.Contains(v.Waiting, "--keep-split")
		}) {
			f.t.Fatalf("shard %d is not refused: %+v", shard, verdicts)
		}
	}
}

// The child loses all its disks, and an override begins it empty. Only then does the parent go back to before its cut.
func TestAParentKeepsItsSamplesBesideAChildThatHasBegunEmpty(t *testing.T) {
	long.Only(t)
	inFamily(t, func(f *family) {
		putBack := func(machines []int, disks []*vfs.MemFS) {
			f.crash(machines...)
			for i, machine := range machines {
				f.replaceFolder(machine, datadir.LogDir, disks[i])
				f.replaceFolder(machine, datadir.StoreDir, disks[i])
			}
			f.start(machines...)
			time.Sleep(time.Minute)
		}
		disks := f.backUpParent()
		f.arm()()
		f.expectHalves()
		putBack(f.heirs, make([]*vfs.MemFS, raft.Size))
		f.mustOverride()
		f.awaitReady(f.heirs...)
		putBack([]int{A, B, C}, disks)
		f.expectHalfSplit(0)
	})
}

func TestAChildKeepsItsParentsEditsAndWithdrawals(t *testing.T) {
	inFamily(t, func(f *family) {
		letCut, ctx, attempt := f.arm(), f.t.Context(), withdrawal.Attempt{Hash: 1}
		f.must(f.writers[0].Withdraw(ctx, attempt))
		f.must(f.writers[0].Delete(ctx, deletion("a", 0, series.MaxTime)))
		maps.DeleteFunc(f.saved, func(p point, _ float64) bool { return p.series == "a" })
		letCut()
		f.expectHalves()
		if _, err := f.writers[1].Write(write.WithAttempt(ctx, attempt), []write.Series{point{"a", 1}.with(1)}); !errors.Is(err, write.ErrWithdrawn) {
			f.t.Errorf("a withdrawn write gets %v", err)
		}
	})
}
