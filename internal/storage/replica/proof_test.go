package replica

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/continuity"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/heir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
)

func TestAVoterHoldsOnlyWhatItCanShow(t *testing.T) {
	history := raft.History{Founding: 1}
	at := func(term, index uint64) raft.Position { return raft.Position{Term: term, Index: index} }
	voter := raft.Status{History: history, Commit: at(9000, 90)}
	voter.Leaps = raft.NewLeaps(0, raft.Leap{Index: 1, To: 2000}, raft.Leap{Index: 50, From: 2001, To: 9000})
	disk := func(commit, last raft.Position, applied uint64) inventory {
		return inventory{Line: raft.Line{History: history, Last: commit}, Last: last, Applied: applied}
	}
	for name, c := range map[string]struct {
		disk   inventory
		isHeld bool
	}{
		"a log that is behind":                 {disk(at(2001, 40), at(2001, 40), 40), true},
		"a log from before a rollback":         {disk(at(2001, 60), at(2001, 60), 60), false},
		"a longer log":                         {disk(at(9000, 91), at(9000, 91), 91), false},
		"an end that an election has replaced": {disk(at(9000, 89), at(9000, 95), 89), true},
		"an end that a rollback may have cost": {disk(at(2001, 40), at(2001, 60), 40), false},
		"a store without a log":                {disk(at(0, 0), at(0, 0), 40), true},
		"such a store beyond a leap":           {disk(at(0, 0), at(0, 0), 60), false},
	} {
		if verdict := c.disk.heldBy(&voter, 0); (verdict == continuity.Held) != c.isHeld {
			t.Errorf("%s is %v", name, verdict)
		}
	}
}

// loseWhatAHolds overrides the shard without the last writes, and returns the only disk that has them. A is then empty.
func (c *cluster) loseWhatAHolds() *vfs.MemFS {
	c.kill(G)
	c.crash(C)
	c.awaitFence(C)
	c.save(point{slices.Collect(maps.Keys(c.want))[0].series, daysAgo(1)}.with(1))
	c.crash(A, B)
	disk := c.backup(A)
	for _, i := range []int{A, B} {
		c.replaceFolder(i, datadir.LogDir, nil)
		c.replaceFolder(i, datadir.StoreDir, nil)
	}
	c.start(A, B, C)
	c.overrideOnceBlocked(C)
	c.awaitHolders(A, B, C)
	c.machines[G].isGone = false
	c.start(G)
	c.pass(5 * time.Second)
	return disk
}

// bringBack starts a machine on a disk, and waits until it has left the seat of that.
func (s *shard) bringBack(machine int, disk *vfs.MemFS) {
	s.restore(machine, disk)
	s.start(machine)
	seat := s.seatOf(machine)
	s.awaitMoves("released", func() bool { return s.seatOf(machine) != seat })
}

func (s *shard) expectKept(machine int, prefix string) {
	s.t.Helper()
	kept, _ := s.machines[machine].disk.List("/data/" + datadir.OverriddenDir) // it may be missing
	if !slices.ContainsFunc(kept, func(name string) bool { return strings.HasPrefix(name, prefix) }) {
		s.t.Errorf("broken promise: %s has kept %v, and no %s", letter(machine), kept, prefix)
	}
}

func (s *shard) expectKeptStore(machine int, applied uint64) {
	s.t.Helper()
	kept, err := store.Open("/data/overridden/store", identity(s.topology, s.live(machine).cfg.Self), store.Options{FS: s.backup(machine)})
	s.must(err)
	if s.must(kept.Close()); kept.Applied() != applied {
		s.t.Errorf("the store that is kept has %d entries, not %d", kept.Applied(), applied)
	}
}

func TestADiskWithWhatAnOverrideGaveUpIsKeptWhenItLeavesItsSeat(t *testing.T) {
	long.Only(t)
	for name, replaced := range map[string][]int{"for none": {A}, "for another": {A, C}} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				disk := c.loseWhatAHolds()
				for _, i := range replaced {
					c.replace(i)
				}
				c.bringBack(A, disk)
				c.expectKept(A, datadir.StoreDir)
				c.expectKept(A, datadir.LogDir)
			})
		})
	}
}

// rollBackWhatAHolds has the shard go on from older disks, and returns the one that A had.
func (c *cluster) rollBackWhatAHolds() *vfs.MemFS {
	c.forgetLastSaved()
	early := []*vfs.MemFS{c.backup(A), c.backup(B), c.backup(C)}
	c.save(point{slices.Collect(maps.Keys(c.want))[0].series, daysAgo(1)}.with(1))
	c.flush(A)
	late := c.backup(A)
	c.mount(early, early, A, B, C)
	c.awaitHolders(A, B, C)
	return late
}

func TestADiskWithWhatARollbackLostIsKeptWhenItLeavesItsSeat(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		late := c.rollBackWhatAHolds()
		c.replace(A)
		c.bringBack(A, late)
		c.expectKept(A, datadir.StoreDir)
	})
}

func TestARetiredDiskIsKeptIfItsShardHasGivenUpDamage(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		disk := c.backup(C)
		c.replace(C)
		c.flush(A, B, G)
		for _, i := range []int{A, B, G} {
			c.damageSamples(i)
		}
		c.pass(3 * time.Minute)
		c.mustOverride()
		c.awaitReady(A, B, G)
		c.bringBack(C, disk)
		c.expectKept(C, datadir.StoreDir)
	})
}

func TestADrainKeepsWhatCouldNotBeOpenedOnlyAfterALoss(t *testing.T) {
	for name, hasLost := range map[string]bool{"after a loss": true, "without one": false} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				if hasLost {
					c.loseWhatAHolds()
				}
				c.must(c.machines[B].disk.MkdirAll("/data/damaged/store", 0o755))
				c.replace(B)
				if kept, _ := c.machines[B].disk.List("/data/overridden"); slices.Equal(kept, []string{"damaged"}) != hasLost || len(kept) > 1 {
					c.t.Errorf("B has kept %v", kept)
				}
			})
		})
	}
}

func TestHeirsSetAsideWhatTheirParentGivesUp(t *testing.T) {
	long.Only(t)
	t.Run("writes", func(t *testing.T) {
		inFamily(t, func(f *family) {
			f.arm()
			disks := f.backUpParent()
			f.saveMore()
			time.Sleep(time.Second)
			applied := f.status(f.heirs[0]).Applied
			f.putParentBack(disks)
			f.pass(time.Minute)
			f.expectKept(f.heirs[0], datadir.StoreDir)
			f.expectKeptStore(f.heirs[0], applied)
		})
	})
	t.Run("damage", func(t *testing.T) {
		inFamily(t, func(f *family) {
			f.arm()
			for i := range raft.Size {
				(&cluster{shard: f.shard}).damageSamples(i)
			}
			f.pass(3 * time.Minute)
			f.mustOverride()
			f.pass(time.Minute)
			f.expectKept(f.heirs[0], datadir.StoreDir)
		})
	})
}

func TestADiskFromBeforeASplitIsKeptOnlyIfTheNewShardHasLostItsHalf(t *testing.T) {
	long.Only(t)
	for name, hasLost := range map[string]bool{"after a loss": true, "without one": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inFamily(t, func(f *family) {
				letCut := f.arm()
				third := f.heirs[2]
				f.flush(third)
				ofParent, ofHeir := f.backup(C), f.backup(third)
				f.saveMore()
				letCut()
				f.expectHalves()
				(&cluster{shard: f.shard}).replace(C)
				if hasLost {
					(&cluster{shard: f.shard}).mount(make([]*vfs.MemFS, len(f.machines)), nil, f.heirs...)
					f.overrideOnceBlocked(third)
					f.awaitReady(f.heirs...)
				}
				f.restore(third, ofHeir)
				f.start(third)
				f.bringBack(C, ofParent)
				f.awaitReady(third)
				for _, i := range []int{C, third} {
					if f.has(i, datadir.OverriddenDir+"/"+datadir.StoreDir) != hasLost {
						f.t.Errorf("%s has kept its store: %t", letter(i), !hasLost)
					}
				}
			})
		})
	}
}

// withholdLeaps has the parent tell its heirs none. The heirs of release cbf88cf3 have stored none.
func (f *family) withholdLeaps() {
	for i := range raft.Size {
		parent := f.process(f.machines[i].node)
		answer := parent.handler(heir.FollowCall)
		parent.Handle(heir.FollowCall, func(ctx context.Context, from *topology.Node, request []byte) ([]byte, error) {
			reply, err := answer(ctx, from, request)
			if err != nil {
				return nil, err
			}
			var news heir.News
			if err := cbor.Unmarshal(reply, &news); err != nil {
				return nil, err
			}
			news.Leaps = raft.Leaps{}
			return cbor.Marshal(news)
		})
	}
}

func TestADiskOfASplitThatARollbackUndidIsKeptAfterAnother(t *testing.T) {
	long.Only(t)
	inFamily(t, func(f *family) {
		var disks []*vfs.MemFS
		for i := range f.machines {
			disks = append(disks, f.backup(i))
		}
		saved := maps.Clone(f.saved)
		f.arm()()
		f.expectHalves()
		f.saveMore()
		f.expectHalves()
		shelved := f.heirs[0]
		later := f.backup(shelved)

		f.crash(f.all()...)
		f.restartWriters()
		for i, disk := range disks {
			f.restore(i, disk)
		}
		f.saved = saved
		for range 5 { // until the term and the index are beyond the shelved disk's
			f.crash(f.all()...)
			f.start(f.all()...)
			f.awaitReady(A, B, C)
			f.saveMore()
		}
		f.withholdLeaps()
		f.arm()()
		f.expectHalves()
		if slices.Contains(f.heirs, shelved) {
			(&cluster{shard: f.shard}).replace(shelved)
		}
		current := f.backup(shelved)
		f.restore(shelved, later)
		f.replaceFolder(shelved, placer.Dir, current)
		f.bringBack(shelved, f.backup(shelved))
		f.expectKept(shelved, datadir.StoreDir)
	})
}

func TestADiskOfANewShardIsNotKeptAfterAStandIn(t *testing.T) {
	inFamily(t, func(f *family) {
		f.arm()()
		f.expectHalves()
		first, second, seed := f.heirs[0], f.heirs[1], f.heirs[2]
		early, born := f.backup(second), f.raftStatus(seed).History.ID
		before := inventoryOf(f.live(second).session.Load())
		f.crash(first)
		f.await("fenced", func() bool { return f.status(seed).Fenced != "" })
		f.crash(second)
		f.start(first)
		f.await("stood in", func() bool { return f.raftStatus(seed).History.ID != born })
		f.start(second)
		f.expectHalves()
		// A real disk may or may not have joined the new history by the time that it leaves.
		if p := (prover{session: f.live(second).session.Load(), disk: before, shard: 1}); p.run(f.t.Context()) == datadir.Unproven {
			f.t.Error("the former history is not held")
		}
		(&cluster{shard: f.shard}).replace(second)
		if f.bringBack(second, early); f.has(second, datadir.OverriddenDir) {
			f.t.Error("the disk is kept for nothing")
		}
	})
}

func TestADiskIsKeptIfOnlyOneVoterCanTell(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		c.impose(false, func(r route) bool { return r.method == holdsCall && r.to != c.machines[A].node })
		c.replace(C)
		c.expectKept(C, datadir.StoreDir)
	})
}

// overrideBesideAPartition has the operator take G, H and I for dead, which are only cut off.
func (c *cluster) overrideBesideAPartition() (reunite func()) {
	var disks []*vfs.MemFS
	for i := range G {
		disks = append(disks, c.backup(i))
	}
	c.machines[H].isGone, c.machines[I].isGone = false, false
	c.start(H, I)
	c.must(c.give(heal.Drain, A, B, C))
	c.awaitMoves("moved", func() bool { return slices.Min(c.holders(0)) == G && c.isWhole(0) })
	reunite = c.impose(false, func(r route) bool { return r.from.IsSpare() != r.to.IsSpare() })
	for i, disk := range disks {
		c.restore(i, disk)
	}
	c.restartRoots()
	c.mount(make([]*vfs.MemFS, raft.Size), nil, B, C)
	c.start(c.all()...)
	c.overrideOnceBlocked(B)
	c.awaitReady(A, B, C)
	return reunite
}

func TestVotersThatAnOverrideTookForDeadStopAnswering(t *testing.T) {
	long.Only(t)
	const bothAnswer = "both sides answer"
	knownbug.Expect(t, bothAnswer, func(t *testing.T) {
		inCluster(t, func(c *cluster) {
			c.overrideBesideAPartition()
			if c.pass(time.Minute); c.status(A).Ready && c.status(G).Ready {
				c.t.Error(bothAnswer)
			}
		})
	})
}

func TestVotersHaltWhenTheyHearThatAnOverrideServesTheirShardElsewhere(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		reunite := c.overrideBesideAPartition()
		c.pass(time.Minute)
		reunite()
		c.impose(false, func(r route) bool { return r.method == "map.news" }) // so that only A can tell them
		c.adoptWithoutEpoch(A, G)
		c.requireOnlyTheOverrideServes()
	})
}

func TestVotersHaltWhenTheMapSaysThatAnOverrideServesTheirShardElsewhere(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		reunite := c.overrideBesideAPartition()
		c.pass(time.Minute)
		reunite()
		c.requireOnlyTheOverrideServes()
	})
}

func (c *cluster) requireOnlyTheOverrideServes() {
	c.t.Helper()
	c.awaitMoves("halted", func() bool { return c.status(G).Halted && c.status(H).Halted && c.status(I).Halted })
	c.pass(time.Minute)
	c.expect(c.want, A)
}
