package replica

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/placer"
)

// In these tests a cluster goes back to copies of its disks, and some nodes that remember what came later are left out.

// goBackWithout stops all nodes, and starts them on their copies. The late ones keep their disks, and stay down.
// They keep no copy of the map, which would show the fork.
func (s *shard) goBackWithout(disks []*vfs.MemFS, late ...int) {
	s.crash(s.all()...)
	s.restartRoots()
	s.wipeWriters()
	for i, disk := range disks {
		if slices.Contains(late, i) {
			s.replaceFolder(i, placer.Dir, disk)
		} else {
			s.restore(i, disk)
			s.start(i)
		}
	}
	if time.Sleep(10 * time.Second); s.status(A).Blocked { // the map waits for the late ones
		s.overrideVerdicts()
	}
	s.awaitReady(A, B, C)
}

// requireShutOut requires that some machines neither serve nor give up their disks, and say why.
func (s *shard) requireShutOut(machines ...int) {
	s.t.Helper()
	for _, i := range machines {
		if s.live(i) == nil || s.read(i, 0) != nil || !s.status(i).Halted && s.status(i).Waiting != placer.ErrOtherLine.Message {
			s.t.Fatalf("%s is not shut out:\n%s", letter(i), s.describe())
		}
	}
}

func TestDisksOfAnAbandonedLineUnseatNoShardThatHasGoneOn(t *testing.T) {
	long.Only(t)
	for name, drained := range map[string][]int{"one has moved": {A}, "two have": {A, B}, "all have": {A, B, C}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inShard(t, options{healAfter: 10 * time.Minute, limits: tinyLimits}, func(s *shard) {
				name := seriesNames[slices.IndexFunc(seriesNames, func(name string) bool { return point{name, 0}.with(0).Key.Shard(2) == 0 })]
				c := &cluster{s, s.fill(name, 30)}
				c.flush(A, B, C)
				disks := c.backUpAll()
				c.must(c.give(heal.Drain, drained...))
				c.awaitMoves("drained", func() bool {
					return c.isWhole(0) && !slices.ContainsFunc(drained, func(i int) bool { return c.holders(0)[i] == i })
				})
				c.save(point{name, 2000}.with(2))
				late := c.holders(0)[:len(drained)]

				c.goBackWithout(disks, late...)
				c.saveMore()
				c.start(late...)
				c.pass(time.Minute)
				c.requireShutOut(late...)
				if !slices.Equal(c.holders(0), []int{A, B, C}) {
					c.t.Fatalf("the shard is on %v", c.holders(0))
				}
				c.expect(c.want, A, B, C)

				c.kill(C) // an override takes none of those disks either
				c.crash(A, B)
				c.wipe(B)
				c.start(A, B)
				c.pass(time.Minute)
				c.mustOverride()
				c.expect(c.want, A, B)

				c.replaceMachines(late...)
				c.awaitMoves("spares", func() bool { return !slices.ContainsFunc(late, func(i int) bool { return c.machines[i].lacksMap() }) })
			})
		})
	}
}

func TestAChildOfAnAbandonedLineTakesNothingFromItsParent(t *testing.T) {
	long.Only(t)
	inFamily(t, func(f *family) {
		disks, saved := f.backUpAll(), maps.Clone(f.saved)
		f.arm()()
		f.expectHalves()

		f.goBackWithout(disks, f.heirs...)
		f.saved = saved
		f.saveMore()
		f.start(f.heirs...)
		f.pass(time.Minute)
		f.requireShutOut(f.heirs...)
		f.overrideVerdicts()
		if f.pass(time.Minute); f.shards() != 1 {
			f.t.Fatalf("the cluster has %d shards", f.shards())
		}
		f.expect(f.saved, A, B, C)
	})
}

func TestAShardGoesBackToCopiesBesideAServerThatKeptRunning(t *testing.T) {
	long.Only(t)
	for name, isHeardFirst := range map[string]bool{"the map hears of the move first": true, "the shard starts first": false} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				disks := c.backUpAll()
				c.replace(A)
				c.replace(B)
				later := c.layouts[0].Snapshot()
				c.crash(c.all()...)
				c.wipeWriters()
				if c.restartRoots(); isHeardFirst {
					c.restartRootsWith(later, later)
				}
				for i, disk := range disks {
					c.restore(i, disk)
				}
				c.start(c.all()...)
				c.pass(time.Minute)
				c.restartRootsWith(later, later)
				if c.pass(time.Minute); isHeardFirst {
					c.mustOverride()
				}
				c.awaitHolders(A, B, C)
			})
		})
	}
}
