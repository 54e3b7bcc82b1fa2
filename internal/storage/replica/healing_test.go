package replica

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/override"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/peer"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/scrub"
)

// A cluster heals, and has G for its only spare. Shard 0 has saved want, and its logs are trimmed.
type cluster struct {
	*shard
	want values
}

func inCluster(t *testing.T, test func(*cluster)) {
	t.Helper()
	t.Parallel()
	inShard(t, options{healAfter: 3 * time.Second, limits: tinyLimits}, func(s *shard) {
		s.kill(H)
		s.kill(I)
		name := seriesNames[slices.IndexFunc(seriesNames, func(name string) bool { return point{name, 0}.with(0).Key.Shard(2) == 0 })]
		c := &cluster{s, s.fill(name, 30)}
		s.flush(A, B, C)
		test(c)
	})
}

// awaitHolders waits until shard 0 is whole on some machines, and has lost nothing.
func (c *cluster) awaitHolders(machines ...int) {
	c.t.Helper()
	c.awaitMoves("whole", func() bool { return slices.Equal(c.holders(0), machines) && c.isWhole(0) })
	c.expect(c.want, machines...)
}

// replace moves a machine's replica to the spare, and makes it the spare.
func (c *cluster) replace(machine int) {
	c.t.Helper()
	c.must(c.give(heal.Drain, machine))
	c.awaitMoves("a spare", func() bool { return c.seatOf(machine) == topology.NoSeat })
	c.must(c.give(heal.Undrain, machine))
}

// retireC gives C's seat to G, and loses C's requests to leave until they are let through.
func (c *cluster) retireC() (letThrough func()) {
	letThrough = c.impose(false, func(r route) bool { return r.method == releaseCall })
	c.must(c.give(heal.Drain, C))
	c.awaitMoves("retired", func() bool { return c.holders(0)[C] == G && c.areReady([]int{A, B, G}) })
	return letThrough
}

// damageSamples makes all of a store's samples unreadable.
func (c *cluster) damageSamples(machine int) {
	for _, path := range c.files(machine, "store/*.samples") {
		c.damage(machine, path, 0, 16)
	}
}

func (c *cluster) holdSupplies() (lift func()) {
	return c.impose(false, func(r route) bool { return r.method == wire.Supply })
}

func TestASpareReplacesADeadReplica(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		c.kill(C)
		c.awaitHolders(A, B, G)
	})
}

func TestADrainedReplicaDoesNotCallItselfFenced(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		c.must(c.give(heal.Drain, C))
		c.awaitEvery(time.Millisecond, "a spare", func() bool {
			if c.moveTenants(); strings.Contains(c.status(C).Waiting, "fenced") {
				c.t.Fatalf("it says %q", c.status(C).Waiting)
			}
			return c.seatOf(C) == topology.NoSeat
		})
	})
}

func TestARetiredDiskIsEmptiedOnlyOnTheWordOfThreeWholeVoters(t *testing.T) {
	long.Only(t)
	for name, trouble := range map[string]func(*cluster) (end func()){
		"one is not heard": func(c *cluster) func() { return c.cut(c.machines[C].node, c.machines[B].node) },
		"one is out": func(c *cluster) func() {
			c.crash(B)
			c.await("a pair", func() bool { return c.status(A).Fenced != "" })
			return func() { c.start(B) }
		},
		"one has damage": func(c *cluster) func() {
			lift := c.holdSupplies()
			c.damageSamples(B)
			c.await("damaged", func() bool { return c.status(B).DamagedFiles > 0 })
			return lift
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				letThrough := c.retireC()
				end := trouble(c)
				letThrough()
				if name != "one is out" { // only then does a pair's word count in the end
					c.pass(c.healAfter + otherSparesTime)
				}
				if c.pass(time.Minute); c.seatOf(C) == topology.NoSeat {
					c.t.Fatal("C has emptied its disk")
				}
				end()
				c.awaitHolders(A, B, G)
			})
		})
	}
}

// The learner copies damage, and only the voter that is to go can mend that.
func TestAVoterMakesWayOnlyForALearnerThatIsSound(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		lift := c.holdSupplies()
		c.damageSamples(A)
		c.damageSamples(B)
		c.must(c.give(heal.Drain, C))
		c.awaitMoves("a damaged copy", func() bool { return c.status(G).DamagedFiles > 0 })
		if c.pass(time.Minute); c.holders(0)[C] != C {
			c.t.Fatal("the only sound voter has made way")
		}
		lift()
		c.awaitHolders(A, B, G)
	})
}

// The disk is for a seat that it may leave only once three voters are whole, and it is one of those.
func TestAVoterReturnsOnADiskFromItsFormerSeat(t *testing.T) {
	long.Only(t)
	for name, isBlank := range map[string]bool{"an old copy": false, "a blank one": true} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				disk := c.backup(A)
				if isBlank {
					disk = vfs.NewCrashableMem()
				}
				c.replace(A)
				c.replace(C)
				c.awaitHolders(G, B, A)
				c.restore(A, disk)
				c.start(A)
				c.awaitHolders(G, B, A)
			})
		})
	}
}

func TestTheOnlySpareLeavesADrainForASeatThatIsOut(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		// G makes a copy, but nobody hears that it has caught up.
		before := c.count(wire.Snapshot)
		lift := c.impose(false, func(r route) bool {
			return r.from == c.machines[G].node && r.method == wire.Raft && c.calls[wire.Snapshot] > before
		})
		c.must(c.give(heal.Drain, C))
		c.awaitMoves("copied", func() bool { return c.status(G).Applied > 0 })
		c.kill(A)
		c.await("cancelled", func() bool { return c.layouts[0].Snapshot().Learner(0) == nil })
		lift()
		if c.awaitHolders(G, B, C); c.hasSetAside(G) {
			c.t.Error("G has kept a mere copy")
		}
	})
}

func TestARetiredNodeThatWasEmptiedByHandFillsASeatThatIsOut(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		c.retireC()
		c.must(c.give(heal.Undrain, C))
		c.kill(A)
		c.wipe(C)
		c.start(C)
		c.awaitHolders(C, B, G)
	})
}

func TestANodeAnswersNoCallForAnotherSeatThanItsOwn(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		letThrough := c.retireC()
		c.await("a guest", func() bool { return c.live(C).session.Load().view.Load().isGuest })
		root, ctx := c.process(c.topology.Tier(1)[0]), c.t.Context()
		for machine, seat := range map[int]topology.Seat{C: {Shard: 0, Replica: C}, D: {Shard: 0, Replica: A}, A: {Shard: 0, Replica: B}} {
			node := c.machines[machine].node
			survey, surveyErr := wire.CallJSON[override.Survey](ctx, root, node, override.SurveyCall, seat)
			_, freezeErr := wire.CallJSON[raft.Disk](ctx, root, node, override.FreezeCall, override.Freeze{Seat: seat, History: logid.NewHistoryID(1)})
			if wire.IsRunning(surveyErr) && !survey.IsGuest || wire.IsRunning(freezeErr) {
				c.t.Errorf("%s answers an override for %v: %v, %v", letter(machine), seat, surveyErr, freezeErr)
			}
		}
		letThrough()
		// E is D's peer, and calls it as it would from a disk on which both had shard 0.
		caller, node, v := c.process(c.machines[E].node), c.machines[D].node, c.live(E).session.Load().view.Load()
		hello := envelope{Message: raft.Message{Header: raft.Header{Kind: raft.Hello, From: B, Status: v.Status}}}
		release := func(shard int) error {
			_, err := wire.CallJSON[any](ctx, root, node, releaseCall, releaseRequest{Seat: topology.Seat{Shard: shard}})
			return err
		}
		c.await("settled", func() bool { return release(1) == nil })
		for shard, isOwn := range []bool{false, true} {
			hello.shard = shard
			_, raftErr := caller.Call(ctx, node, wire.Raft, hello.encode())
			_, storeErr := caller.Call(ctx, node, scrub.TallyCall+inHistory, storeName(shard, v))
			releaseErr := release(shard)
			if (raftErr == nil) != isOwn || errors.Is(storeErr, peer.ErrOtherStore) == isOwn || (releaseErr == nil) != isOwn {
				c.t.Errorf("for shard %d, D answers %v, %v and %v", shard, raftErr, storeErr, releaseErr)
			}
		}
	})
}

func TestAnOverrideFindsAVoterOfWhichTheMapHasNotHeard(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		lift := c.impose(true, func(r route) bool { return r.method == wire.Snapshot })
		c.must(c.give(heal.Drain, C))
		c.awaitMoves("a learner", func() bool { return c.seatOf(G).Shard == 0 })
		restoreMap := c.impose(false, func(r route) bool { return r.method == "map.prepare" })
		lift()
		c.awaitReady(G)
		c.crash(A, G)
		c.kill(B)
		c.start(A, G)
		restoreMap()
		if c.pass(time.Minute); c.holders(0)[C] != C {
			c.t.Fatal("the map has heard of G")
		}
		c.mustOverride()
		c.expect(c.want, A, G)
	})
}

func TestAMapThatGoesBackSeatsNoEmptiedNode(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		var disks []*vfs.MemFS
		for i := range c.machines {
			disks = append(disks, c.backup(i))
		}
		c.replace(A)
		c.replace(B)
		c.awaitHolders(G, A, C)
		c.kill(C)
		c.rewindMap(disks)
		c.pass(time.Minute)
		c.mustOverride()
		c.awaitHolders(G, A, B)
	})
}

// It has never restarted, so it is still a follower of the one voter that is left.
func TestARetiredFollowerStandsInBesideTheLeaderAlone(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		c.retireC()
		c.kill(G)
		c.await("a pair", func() bool { return c.status(A).Fenced != "" && c.status(B).Fenced != "" })
		c.pass(noticeTime)
		c.kill(slices.IndexFunc([]int{A, B}, func(i int) bool { return c.status(i).Leader != c.machines[i].node.Name }))
		c.must(c.give(heal.Undrain, C))
		c.await("stood in", func() bool { return c.status(C).Ready })
		c.expect(c.want, C)
	})
}

func TestAReplicaThatMayLeaveTakesNoFurtherPart(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		c.retireC()()
		c.await("released", func() bool { return c.machines[C].tenancy.next.Load() != nil })
		c.must(c.give(heal.Undrain, C))
		c.must(c.give(heal.Drain, G))
		if time.Sleep(time.Minute); c.holders(0)[C] != G {
			c.t.Fatal("C votes, on a disk that it is about to empty")
		}
		c.awaitHolders(A, B, C)
	})
}

func TestALearnerWithoutRoomGivesWayToAnotherSpare(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		copies := c.countRequests(func(r route) bool { return r.method == wire.Snapshot })
		release := c.impose(true, func(r route) bool { return r.method == "reply to "+wire.Snapshot })
		c.kill(C)
		c.awaitMoves("copying", func() bool { return copies.Load() > 0 })
		c.machines[H].isGone = false
		c.start(H)
		c.machines[G].fill(true)
		release()
		c.awaitHolders(A, B, H)
	})
}

func TestRetiredFoundersOnDisksFromBeforeVersion5DoNotServe(t *testing.T) {
	long.Only(t)
	requireOldFoundersIdle(t, func(c *cluster) {
		c.setDistance(c.machines[A].node, 100*time.Millisecond) // the map answers after the roots
	})
}

const foundersServe = "retired founders answer for the shard"

// requireOldFoundersIdle drains a shard's founders, and starts them on disks of version 4.
func requireOldFoundersIdle(t *testing.T, hinder func(*cluster)) {
	inCluster(t, func(c *cluster) {
		c.machines[H].isGone, c.machines[I].isGone = false, false
		c.start(H, I)
		c.must(c.give(heal.Drain, D, E, F))
		c.awaitMoves("moved", func() bool { return slices.Min(c.holders(1)) == G && c.isWhole(1) })
		c.crash(D, E, F)
		hinder(c)
		for i := D; i <= F; i++ {
			m, kept := c.machines[i], c.backup(i)
			c.wipe(i)
			c.must(format(m.disk, c.topology, m.node, version4))
			c.replaceFolder(i, placer.Dir, kept) // they are half of its placers
		}
		c.healAfter = 0 // or they would see that their disks are unused, and leave
		c.start(D, E, F)
		for range 1000 {
			time.Sleep(10 * time.Millisecond)
			if a, b := c.read(D, 0), c.read(E, 0); a != nil && b != nil && mayUnite(A, B, a.standing, b.standing) {
				c.t.Fatalf("%s, with %v", foundersServe, a.values)
			}
		}
	})
}

func TestARetiredVoterThatIsTheOnlySpareFillsAnotherSeat(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		letThrough := c.retireC()
		c.must(c.give(heal.Undrain, C))
		c.kill(A)
		c.await("a pair", func() bool { return c.status(B).Fenced != "" })
		letThrough()
		if c.awaitHolders(C, B, G); !c.hasSetAside(C) {
			c.t.Error("C has erased its disk on a pair's word")
		}
	})
}

func TestACancelledLearnerThatIsAddedAfterAllKeepsItsDisk(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		c.replace(C) // the voters then know that the map has their roster, and consent at once
		c.replace(G)
		var hasConsent atomic.Bool
		deliver := c.impose(true, func(r route) bool {
			isLast := r.method == "reply to "+releaseCall && r.from == c.machines[C].node
			hasConsent.CompareAndSwap(false, isLast)
			return isLast
		})
		before := c.count(wire.Snapshot)
		letReport := c.impose(true, func(r route) bool {
			return r.from == c.machines[G].node && r.method == wire.Raft && c.calls[wire.Snapshot] > before
		})
		c.must(c.give(heal.Drain, C))
		c.awaitMoves("copied", func() bool { return c.status(G).Applied > 0 })
		c.must(c.give(heal.Undrain, C))
		c.awaitEvery(time.Millisecond, "released", hasConsent.Load)
		letReport()
		c.must(c.give(heal.Drain, C))
		c.awaitEvery(time.Millisecond, "added", func() bool { return c.status(G).Voting })
		deliver()
		c.awaitHolders(A, B, G) // which fails if a voter empties its disk
	})
}

// adoptWithoutEpoch gives a machine another's layout, as release cb4f9845 passes that on. It is then taken from any line.
func (c *cluster) adoptWithoutEpoch(machine, from int) {
	layout := c.machines[from].placer.Topology.Snapshot().Layout()
	layout.Epoch = 0
	c.machines[machine].placer.Adopt(layout)
}

// A restore has left the shard's later replicas behind, and they run on.
func TestAReplicaThatServesIsSetAsideWhenStrangersReleaseIt(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		var disks []*vfs.MemFS
		for i := range G {
			disks = append(disks, c.backup(i))
		}
		c.machines[H].isGone, c.machines[I].isGone = false, false
		c.start(H, I)
		c.must(c.give(heal.Drain, A, B, C))
		c.awaitMoves("moved", func() bool { return slices.Min(c.holders(0)) == G && c.isWhole(0) })
		reunite := c.impose(false, func(r route) bool { return r.from.IsSpare() != r.to.IsSpare() })
		for i, disk := range disks {
			c.restore(i, disk)
		}
		c.forgetLastSaved()
		c.restartRoots()
		c.start(c.all()...)
		c.awaitReady(A, B, C)

		reunite()
		c.adoptWithoutEpoch(A, G)
		if c.awaitMoves("released", func() bool { return c.seatOf(A) == topology.NoSeat }); !c.hasSetAside(A) {
			c.t.Error("A has erased its disk")
		}
	})
}

func TestTheLastOfAPairTellsTheMapWhichSeatIsOut(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		restoreMap := c.cutMap()
		c.kill(C)
		c.awaitFence(C)
		c.pass(noticeTime)
		c.crash(slices.IndexFunc([]int{A, B}, func(i int) bool { return c.status(i).Leader == c.machines[i].node.Name }))
		c.pass(time.Minute)
		restoreMap()
		c.awaitMoves("a learner", func() bool { return c.seatOf(G) == topology.Seat{Shard: 0, Replica: C} })
	})
}

// It has never restarted, and so is a follower to which no leader sends anything.
func TestARetiredFollowerGetsItsSeatBackUnderWrites(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		c.retireC()
		c.await("a guest", func() bool { return c.live(C).session.Load().view.Load().isGuest })
		before := c.count(wire.Raft)
		if c.pass(time.Minute); c.count(wire.Raft)-before > 1000 {
			c.t.Errorf("an idle minute has taken %d calls", c.count(wire.Raft)-before)
		}
		c.must(c.give(heal.Undrain, C))
		c.must(c.give(heal.Drain, G))
		name := slices.Collect(maps.Keys(c.want))[0].series
		for i := int64(0); c.holders(0)[C] != C; i++ {
			if i == 200 {
				c.t.Fatalf("C is still a learner:\n%s", c.describe())
			}
			c.save(point{name, daysAgo(1) + i}.with(1))
			c.pass(greetEvery / 200)
		}
	})
}
