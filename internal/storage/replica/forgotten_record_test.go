package replica

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/heal"
)

// In these tests every copy of the map goes back, and so forgets a reseed or a cut of which some of the nodes that it
// names have yet to hear. Nearly all that has failed in long simulations of healing and growth began so.

func (s *shard) backUpAll() (disks []*vfs.MemFS) {
	for i := range s.machines {
		disks = append(disks, s.backup(i))
	}
	return disks
}

// replaceMachines starts new ones, with empty disks, under the same names.
func (s *shard) replaceMachines(machines ...int) {
	for _, i := range machines {
		s.machines[i].isGone = false
		s.wipe(i)
		s.start(i)
	}
}

func (c *cluster) saveMore() {
	for p := range c.want {
		p.time = 1000
		c.save(p.with(1))
		c.want[p] = 1
		return
	}
}

// A pair saves a write, and one of it dies. The other has the spare G stand in, and dies too. G has the only copy of
// that write, but its own log does not name it yet, and the map forgets that it did.
func TestAnOverrideKeepsTheWritesOfAStandInThatTheMapHasForgotten(t *testing.T) {
	long.Only(t)
	for name, replaced := range map[string][]int{"beside empty disks": {A, B, C}, "beside the fenced replica": {A, B}} {
		t.Run(name, func(t *testing.T) { overrideBesideAForgottenStandIn(t, replaced) })
	}
}

func overrideBesideAForgottenStandIn(t *testing.T, replaced []int) {
	inCluster(t, func(c *cluster) {
		disks := c.backUpAll()
		letCopy := c.impose(true, func(r route) bool { return r.method == wire.Snapshot })
		c.crash(C)
		c.awaitFence(C)
		c.saveMore()
		c.awaitMoves("a learner", func() bool { return c.seatOf(G).Shard == 0 })
		c.kill(B)
		letHear := c.impose(false, func(r route) bool { return r.method == "map.request" && r.from == c.machines[G].node })
		letCopy()
		c.awaitMoves("stood in", func() bool { return c.holders(0)[C] == G })
		c.pass(3 * time.Second) // for the storage nodes to hear of that layout
		c.kill(A)
		c.rewindMap(disks)
		letHear()

		c.replaceMachines(replaced...)
		c.pass(time.Minute)
		c.mustOverride()
		c.awaitMoves("whole", func() bool { return c.isWhole(0) })
		c.expect(c.want, c.holders(0)...)
	})
}

// As above, but the nodes forget their layouts too. Nothing names G any more, and only G can say what it has.
func TestAnOverrideKeepsTheWritesOfAStandInThatNoLayoutNames(t *testing.T) {
	long.Only(t)
	for name, replaced := range map[string][]int{"beside empty disks": {A, B, C}, "beside the fenced replica": {A, B}} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				disks := c.standInUnheard()
				c.crash(c.all()...)
				for _, m := range c.machines {
					c.must(heal.ForgetLayout(m.folder(nil)))
				}
				c.rewindMap(disks)
				c.healAll()

				c.replaceMachines(replaced...)
				if c.pass(time.Minute); slices.Contains(c.holders(0), G) {
					c.t.Fatal("the layout still seats the spare")
				}
				c.mustOverride()
				c.awaitMoves("whole", func() bool { return c.isWhole(0) })
				c.expect(c.want, c.holders(0)...)
			})
		})
	}
}

// standInUnheard leaves G with the only copy of a write, and without word of the record that has given it C's seat.
// It returns the disks from before all that.
func (c *cluster) standInUnheard() []*vfs.MemFS {
	disks := c.backUpAll()
	letCopy := c.impose(true, func(r route) bool { return r.method == wire.Snapshot })
	c.crash(C)
	c.awaitFence(C)
	c.saveMore()
	c.awaitMoves("a learner", func() bool { return c.seatOf(G).Shard == 0 })
	c.kill(B)
	c.impose(false, func(r route) bool { return r.method == "map.request" && r.from == c.machines[G].node })
	letCopy()
	c.awaitMoves("stood in", func() bool { return c.holders(0)[C] == G })
	c.kill(A)
	return disks
}

// Only A has the last write when an override gives B up. If A then dies before C has that write, it is gone.
// That takes two dead machines and two overrides, and the shard must say that it has had a loss.
func TestAShardTellsOfItsLossIfTheSeedOfAnOverrideDiesAtOnce(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		c.kill(G)
		disks, before := c.backUpAll(), maps.Clone(c.want)
		c.crash(C)
		c.saveMore()
		c.kill(B)
		c.crash(A)
		c.start(A, C)
		c.impose(false, func(r route) bool { return r.from == c.machines[A].node && r.bytes == 0 && r.to == c.machines[C].node })
		c.pass(time.Minute)
		c.mustOverride()
		c.kill(A)
		c.healAll()
		c.rewindMap(disks)

		c.replaceMachines(A, B)
		c.pass(time.Minute)
		overridden := time.Now().UnixMilli()
		c.mustOverride()
		c.expect(before, A, B, C)
		if c.live(C).LastLoss() < overridden {
			c.t.Error("the shard tells of no loss")
		}
	})
}

// The spare G copies the history of a first override. Two more follow, and the map forgets each one before the next.
func TestALearnerWhoseReseedTheMapHasForgottenSaysWhatToDo(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		disks := c.backUpAll()
		c.kill(C)
		c.crash(A, B)
		c.start(A, B)
		c.pass(time.Minute)
		c.setDistance(c.machines[G].node, 50*time.Millisecond)
		c.mustOverride()
		c.awaitEvery(10*time.Millisecond, "copied", func() bool { c.moveTenants(); return c.status(G).Applied > 0 })
		c.kill(G)
		for range 2 {
			c.rewindMap(disks)
			c.pass(time.Minute)
			c.mustOverride()
			c.awaitReady(A, B)
		}
		c.machines[G].isGone = false
		c.start(G)
		c.pass(time.Minute)
		if status := c.status(G); !status.Blocked || !strings.Contains(status.Waiting, emptyIt) {
			c.t.Fatalf("it says %+v", status)
		}
		c.wipe(G)
		c.start(G)
		c.awaitHolders(A, B, G)
	})
}

// emptyIt is the advice of a replica whose history the map does not know.
const emptyIt = "empty it if its peers are ready"

// The parent is split twice. Some of the first child's heirs have not heard of their cut when the map forgets both.
func TestAParentTellsOfAnEarlierCutThatTheMapHasForgotten(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for unaware := 1; unaware <= 3; unaware++ {
		o := options{seed: uint64(unaware), healAfter: 10 * time.Minute, growth: growth{1, 3}, limits: tinyLimits}
		inShard(t, o, func(s *shard) {
			f := &family{shard: s, saved: map[point]float64{}}
			f.saveMore()
			f.pass(5 * time.Second)
			disks := f.backUpAll()
			letCut := f.arm()
			leader, _, _ := f.leader()
			letCut()
			f.awaitMoment("cut", func() bool { return f.isCut(leader) })
			for _, i := range f.heirs[:unaware] {
				f.machines[i].stickStore()
			}
			f.awaitRecord()
			f.must(f.grow(3))
			f.awaitMoves("split again", func() bool { return f.shards() == 3 })
			f.rewindMap(disks)
			f.pass(time.Minute)
			f.override() // for the second child, if all its replicas have begun

			f.awaitMoves("whole", func() bool { return f.areWhole(3) })
			f.expect(f.half(1), f.holders(1)...)
		})
	}
}

// An override is recorded, and its seats reach every node's layout. The map forgets it before any replica has joined.
// The shard then goes on in its old history, whose rosters all seem older than the layout.
func TestTheLayoutFollowsAShardWhoseOverrideWasForgotten(t *testing.T) {
	long.Only(t)
	knownbug.Expect(t, "never whole", func(t *testing.T) {
		inCluster(t, func(c *cluster) {
			c.replace(C)
			c.awaitHolders(A, B, G)
			disks := c.backUpAll()
			c.crash(A, B, G)
			c.start(A, B)
			c.pass(time.Minute)
			for _, i := range []int{A, B} { // or either may hear of the record before its disk hangs
				for ownLoop(c.shard, i, func(s *session) (wasAsking bool) {
					wasAsking, s.mapSync.IsAsking = s.mapSync.IsAsking, true
					return wasAsking
				}) {
					c.pass(100 * time.Millisecond)
				}
			}
			c.mustOverride()
			c.machines[A].hang()
			c.machines[B].hang()
			c.pass(3 * time.Second)
			c.rewindMap(disks)
			c.awaitReady(A, B, G)
			c.must(c.give(heal.Drain, G))
			c.awaitHolders(A, B, C)
		})
	})
}
