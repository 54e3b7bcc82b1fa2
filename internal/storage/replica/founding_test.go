package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/override"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
)

// foundAgain formats every disk, as for a new cluster, and saves other samples in shard 0.
// It returns the disks and the samples from before.
func (c *cluster) foundAgain(samples int) (disks []*vfs.MemFS, want values) {
	c.crash(c.all()...)
	for i, m := range c.machines {
		disks = append(disks, c.backup(i))
		if c.wipe(i); !m.node.IsSpare() {
			c.must(format(m.disk, c.topology, m.node, newestVersion))
		}
	}
	time.Sleep(time.Minute) // for the last calls
	c.restartRoots()
	c.start(c.all()...)
	c.awaitReady(A, B, C)
	want = c.want
	for p := range want {
		c.want = c.fill(p.series, samples)
		break
	}
	c.flush(A, B, C)
	return disks, want
}

// mount gives machines the store and the log of other disks, or with logs nil an empty log. They keep their maps.
func (c *cluster) mount(stores, logs []*vfs.MemFS, machines ...int) {
	c.crash(machines...)
	for _, i := range machines {
		c.replaceFolder(i, datadir.StoreDir, stores[i])
		if c.replaceFolder(i, datadir.LogDir, nil); logs != nil {
			c.replaceFolder(i, datadir.LogDir, logs[i])
		}
	}
	c.start(machines...)
}

func (c *cluster) hasSetAside(machine int) bool {
	return c.has(machine, datadir.OverriddenDir+"/"+datadir.StoreDir)
}

func inFoundedAgain(t *testing.T, test func(c *cluster, first []*vfs.MemFS, firstWant values)) {
	inCluster(t, func(c *cluster) {
		c.forgetLastSaved()
		first, firstWant := c.foundAgain(60)
		test(c, first, firstWant)
	})
}

func TestADiskOfAnotherFoundingIsNeverErased(t *testing.T) {
	long.Only(t)
	for name, hasLog := range map[string]bool{"with its log": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			inFoundedAgain(t, func(c *cluster, first []*vfs.MemFS, _ values) {
				letThrough := c.retireC()
				c.mount(first, map[bool][]*vfs.MemFS{true: first}[hasLog], C)
				letThrough()
				if c.pass(time.Minute); c.seatOf(C) == topology.NoSeat {
					c.t.Error("C has left its disk")
				}
				c.expect(c.want, A, B, G)
			})
		})
	}
}

func TestADiskThatNamesNoFoundingIsSetAsideWhenItLeaves(t *testing.T) {
	inCluster(t, func(c *cluster) {
		letThrough := c.retireC()
		c.crash(C)
		c.replaceFolder(C, datadir.LogDir, nil)
		c.must(c.machines[C].disk.Remove(c.files(C, "store/FOUNDING-*")[0]))
		c.start(C)
		letThrough()
		if c.awaitHolders(A, B, G); !c.hasSetAside(C) {
			c.t.Error("C has erased its disk")
		}
	})
}

func TestADiskIsErasedThoughItsShardIsBackOnItsFounders(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		c.machines[H].isGone, c.machines[I].isGone = false, false
		c.start(H, I)
		c.must(c.give(heal.Drain, D, E, F))
		c.awaitMoves("moved", func() bool { return slices.Min(c.holders(1)) == G && c.isWhole(1) })
		c.must(c.give(heal.Undrain, D, E, F))
		c.crash(G)
		for i := G; i <= I; i++ {
			c.must(c.give(heal.Drain, i))
			c.awaitMoves("moved back", func() bool { return !slices.Contains(c.holders(1), i) && c.isWhole(1) })
		}
		c.start(G)
		c.awaitMoves("released", func() bool { return c.isWhole(1) })
		if slices.ContainsFunc(c.all(), c.hasSetAside) {
			c.t.Error("a store is kept needlessly")
		}
	})
}

func TestOnlyAnOperatorGivesAShardToAnotherFounding(t *testing.T) {
	long.Only(t)
	inFoundedAgain(t, func(c *cluster, first []*vfs.MemFS, firstWant values) {
		c.mount(first, first, A, B, C)
		for _, c.keep = range []override.Choice{"", override.KeepLast} { // of the last, no disk is left
			if c.pass(time.Minute); !c.status(A).Blocked || !strings.Contains(c.status(A).Waiting, "founding") || c.read(A, 0) != nil || c.override() {
				c.t.Fatalf("the shard does not wait:\n%s", c.describe())
			}
		}
		c.keep, c.want = override.KeepFirst, firstWant
		c.mustOverride()
		c.awaitHolders(A, B, C)
	})
}

// Terms and indexes would not show it.
func TestAStoreOfAnotherFoundingHaltsItsShard(t *testing.T) {
	long.Only(t)
	inFoundedAgain(t, func(c *cluster, first []*vfs.MemFS, _ values) {
		c.mount(first, nil, C)
		c.await("halted", func() bool { return c.status(C).Halted })
	})
}

// Its child would go on, and the cluster would have half of each founding's series.
func TestAFoundingThatHasSplitItsShardIsNotGivenUp(t *testing.T) {
	long.Only(t)
	inFoundedAgain(t, func(c *cluster, first []*vfs.MemFS, _ values) {
		c.machines[H].isGone, c.machines[I].isGone = false, false
		c.start(H, I)
		c.must(c.grow(3))
		c.awaitMoves("grown", func() bool { return c.areWhole(3) })
		c.mount(first, first, A, B, C)
		c.pass(time.Minute)
		if c.keep = override.KeepFirst; c.override() {
			c.t.Error("the override is taken")
		}
	})
}
