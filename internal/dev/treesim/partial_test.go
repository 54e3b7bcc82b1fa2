package treesim

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// The nodes in these tests answer every probe, and cannot do their work.

// hangDisk holds up every scan that a replica opens, whatever becomes of its stream.
func hangDisk(c *cluster, name string) func() { return c.hold(name, c.fabric.hung) }

// cutFrom holds up what passes between a node and the nodes of some roles.
func cutFrom(roles ...topology.Role) mishap {
	return func(c *cluster, name string) func() {
		add := func(n int) {
			c.fabric.change(func() {
				for _, other := range c.topology.Nodes {
					if slices.Contains(roles, other.Role) {
						c.fabric.cut[path{name, other.Name}] += n
						c.fabric.cut[path{other.Name, name}] += n
					}
				}
			})
		}
		add(1)
		return func() { add(-1) }
	}
}

// refuseDials leaves a node only the links that others dial, as when it has a firewall's rule against it.
func refuseDials(c *cluster, name string) func() { return c.hold(name, c.fabric.undialling) }

// steadily begins n queries, one after each pause, and returns how long each took. All must be whole and right.
func (c *cluster) steadily(req stream.Query, n int, pause time.Duration) []time.Duration {
	var queries sync.WaitGroup
	times, errs := make([]time.Duration, n), make([]error, n)
	for i := range n {
		queries.Go(func() {
			began := time.Now()
			got, err := c.read(c.t.Context(), req, nil)
			if times[i], errs[i] = time.Since(began), err; err == nil {
				errs[i] = got.check(c.data.expect(req), true)
			}
			if len(got.gaps) > 0 {
				errs[i] = fmt.Errorf("it names sound shards as missing: %v", got.gaps)
			}
		})
		time.Sleep(pause)
	}
	queries.Wait()
	if errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil }); len(errs) > 0 {
		c.t.Errorf("%d of %d queries failed, the first with: %v", len(errs), n, errs[0])
	}
	return times
}

func requireFewLate(t *testing.T, times []time.Duration, most int, longest time.Duration) {
	t.Helper()
	late := slices.DeleteFunc(slices.Clone(times), func(d time.Duration) bool { return d < 400*time.Millisecond })
	if t.Logf("%d late, the longest %v", len(late), slices.Max(times)); len(late) > most || slices.Max(times) > longest {
		t.Errorf("%d of %d queries were late, and the longest took %v", len(late), len(times), slices.Max(times))
	}
}

func TestSchedulesOfPartialFaults(t *testing.T) {
	runSchedules(t, *schedules/3, randomRequest,
		hangDisk, hangDisk, refuseDials, cutFrom(topology.Storage), cutFrom(topology.Storage, topology.Leaf), kill, freeze)
}

func TestReadsGoOnBesideAHungDisk(t *testing.T) {
	scenario(t, "steady queries", plain(10, 1, 1, 1), func(t *testing.T, c *cluster) {
		t.Cleanup(hangDisk(c, "storage-0-a"))
		requireFewLate(t, c.steadily(everything(), 200, 200*time.Millisecond), 10, time.Second)
	})
	// No race is ever lost, since the clients have gone before it begins.
	scenario(t, "impatient clients", plain(10, 1, 1), func(t *testing.T, c *cluster) {
		t.Cleanup(hangDisk(c, "storage-0-a"))
		var (
			queries sync.WaitGroup
			late    atomic.Int64
		)
		for range 200 {
			queries.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
				defer cancel()
				if _, err := c.read(ctx, everything(), nil); err != nil {
					late.Add(1)
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
		if queries.Wait(); late.Load() > 40 {
			t.Errorf("%d of 200 queries were late", late.Load())
		}
	})
}

func TestReadsGoOnBesideAServerThatCannotReachStorage(t *testing.T) {
	long.Only(t)
	for name, test := range map[string]struct {
		victims []string
		afflict mishap
	}{
		"a leaf":                  {[]string{"leaf-0"}, cutFrom(topology.Storage)},
		"three leaves":            {[]string{"leaf-0", "leaf-1", "leaf-2"}, cutFrom(topology.Storage)},
		"a leaf that cannot dial": {[]string{"leaf-0"}, refuseDials},
		"a mid":                   {[]string{"mid-0"}, cutFrom(topology.Storage, topology.Leaf)},
	} {
		for _, wait := range []time.Duration{stream.DefaultShardWait, 0} {
			for _, partial := range []bool{false, true} {
				scenario(t, fmt.Sprint(name, "/", wait, "/partial=", partial), plain(20, 4, 4, 2, 1), func(t *testing.T, c *cluster) {
					for _, victim := range test.victims {
						t.Cleanup(test.afflict(c, victim))
					}
					req := everything()
					req.ShardWait, req.AllowPartial = wait, partial
					requireFewLate(t, c.steadily(req, 60, 333*time.Millisecond), 10*len(test.victims), 3*time.Second*time.Duration(len(test.victims)))
				})
			}
		}
	}
}

func TestANodeThatAloneLacksMemoryRefusesNoQuery(t *testing.T) {
	for _, name := range []string{"storage-0-a", "leaf-0", "mid-0"} {
		scenario(t, name, plain(10, 2, 2, 2, 1), func(t *testing.T, c *cluster) {
			ledger := c.process(name).ledger
			defer ledger.Charge(flow.Small, ledger.Free(flow.Small)).Release()
			defer ledger.Charge(flow.Large, ledger.Free(flow.Large)).Release()
			requireFewLate(t, c.steadily(everything(), 20, time.Millisecond), 0, time.Second)
		})
	}
}

// If each tier tried its spares, a refusal would cost the full node 16 requests.
func TestARefusalFromBelowIsNotAskedForAgain(t *testing.T) {
	scenario(t, "full replicas", plain(2000, 1, 4, 4, 1), func(t *testing.T, c *cluster) {
		for _, replica := range c.topology.Replicas(0) {
			ledger := c.process(replica.Name).ledger
			defer ledger.Charge(flow.Large, ledger.Free(flow.Large)).Release()
		}
		if _, err := c.read(t.Context(), everything(), nil); !fault.Is(err, fault.MemoryBudget) {
			t.Errorf("got %v", err)
		}
		c.fabric.change(func() {
			if c.fabric.writesBy["leaf-1"]+c.fabric.writesBy["mid-1"] > 0 {
				t.Error("other servers were asked")
			}
		})
	})
}

// A frozen child acknowledges no cancellation for 8 s. What waits for that must not hold the query's request.
func TestACancelledQueryIsGarbageAlthoughItsChildIsFrozen(t *testing.T) {
	scenario(t, "leaf", plain(10, 1, 1, 1), func(t *testing.T, c *cluster) {
		c.mustRead(everything(), nil)
		t.Cleanup(freeze(c, "leaf-0"))
		req := everything()
		req.Through = append(make([]byte, 0, 1<<10), keyOf(9, "")...)
		held := weak.Make(&req.Through[0])
		c.mustRead(req, nil)
		time.Sleep(900 * time.Millisecond)
		if runtime.GC(); held.Value() != nil {
			t.Error("the request is still in memory")
		}
	})
}
