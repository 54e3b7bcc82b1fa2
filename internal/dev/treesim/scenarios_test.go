package treesim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query"
)

// plain is a cluster whose replicas agree, with n series of about 1 KiB.
func plain(n, shards int, tiers ...int) setup {
	r, d := rand.New(rand.NewPCG(1, 1)), newDataset(shards)
	for i := range n {
		d.add(stored{keyOf(i, ""), r.IntN(shards), noise(r, 128)}, nil)
	}
	return setup{shape: topology.Shape{Shards: shards, Tiers: tiers}, data: d, latency: 200 * time.Microsecond, rate: 1e6, ledger: 1 << 30}
}

func scenario(t *testing.T, name string, s setup, run func(t *testing.T, c *cluster)) {
	t.Run(name, func(t *testing.T) {
		if long.Short() && s.link > 0 {
			t.Skip("with the race detector, 200 nodes take half a minute")
		}
		t.Parallel()
		synctest.Test(t, func(t *testing.T) { run(t, startCluster(t, s)) })
	})
}

// mustRead requires the whole, right result.
func (c *cluster) mustRead(req stream.Query, each func(frames int)) *reading {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Minute)
	defer cancel()
	got, err := c.read(ctx, req, each)
	if err != nil {
		c.t.Fatal(err)
	}
	if err := got.check(c.data.expect(req), true); err != nil {
		c.t.Fatalf("wrong answer: %v", err)
	}
	return got
}

func (c *cluster) suspects() (names []string) {
	for _, p := range c.processes {
		if p.engine != nil {
			for _, s := range p.engine.Suspects() {
				names = append(names, s.Node)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func (c *cluster) races() (n int64) {
	for _, p := range c.processes {
		if p.engine != nil {
			n += p.engine.Stats().Races
		}
	}
	return n
}

// The times below are virtual, so they test the rules and not the machine.
func TestOneFaultCostsAShortPause(t *testing.T) {
	long.Only(t)
	s := plain(4000, 4, 4, 2, 1)
	s.rate = 4e6
	for _, role := range []topology.Role{topology.Storage, topology.Leaf, topology.Mid} {
		for name, afflict := range map[string]mishap{"kill": kill, "drain": drain, "freeze": freeze, "deafen": deafen, "mute": mute, "vanish": vanish} {
			scenario(t, fmt.Sprint(role, "/", name), s, func(t *testing.T, c *cluster) {
				got := c.mustRead(everything(), func(frames int) {
					if frames == 10 {
						t.Cleanup(afflict(c, c.busy(role)[0]))
					}
				})
				if got.longestPause > 250*time.Millisecond {
					t.Errorf("the client saw a pause of %v", got.longestPause)
				}
			})
		}
	}
}

func TestAWholeTierMayBeDead(t *testing.T) {
	scenario(t, "leaves and mids", plain(200, 4, 4, 2, 1), func(_ *testing.T, c *cluster) {
		for _, node := range slices.Concat(c.topology.Tier(1), c.topology.Tier(2)) {
			c.kill(node.Name)
		}
		c.mustRead(everything(), nil)
	})
}

// A replica freezes with its connection open, and then sends next to nothing.
func TestOnlyTheSlowNodeIsBlamed(t *testing.T) {
	long.Only(t)
	s := plain(10000, 10, 3, 1, 1)
	scenario(t, "frozen", s, func(t *testing.T, c *cluster) {
		var victim string
		first := c.mustRead(everything(), func(frames int) {
			if frames == 10 {
				victim = c.busy(topology.Storage)[0]
				thaw := freeze(c, victim)
				time.AfterFunc(5*time.Second, func() { slowBy(1e6)(c, victim); thaw() })
			}
		})
		if first.longestPause > 250*time.Millisecond {
			t.Errorf("the client saw a pause of %v", first.longestPause)
		}
		if got := c.suspects(); !slices.Equal(got, []string{victim}) {
			t.Errorf("suspects are %v, want only %s", got, victim)
		}
		c.mustRead(everything(), func(int) {
			if slices.Contains(c.busy(topology.Storage), victim) && c.process(victim).streams() > 1 {
				t.Errorf("a later query went to %s", victim)
			}
		})
		c.fabric.change(func() { clear(c.fabric.slow) })
	})
}

func TestASlowNodeIsReplaced(t *testing.T) {
	long.Only(t)
	s := plain(10000, 2, 4, 4, 1) // with idle spares, so that no link has to carry double
	s.rate = 0.5e6
	for _, role := range []topology.Role{topology.Storage, topology.Leaf, topology.Mid} {
		scenario(t, string(role), s, func(t *testing.T, c *cluster) {
			began := time.Now()
			c.mustRead(everything(), nil)
			healthy := time.Since(began)
			// Whichever replica sends the data, some run has it slow.
			for _, node := range c.topology.Nodes {
				if node.Role != role || node.Shard != 0 || role != topology.Storage && node != c.topology.Tier(node.Tier)[0] {
					continue
				}
				time.Sleep(time.Minute)
				recovered := slowBy(10)(c, node.Name)
				began = time.Now()
				c.mustRead(everything(), nil)
				if took := time.Since(began); took > healthy*11/10 {
					t.Errorf("with %s at a tenth of its speed: %v, against %v", node.Name, took, healthy)
				}
				recovered()
			}
		})
	}
}

// A link as slow as the one above passes for silent or stuck. A replica with a slow
// disk or a busy core answers every probe at once, and only its pace gives it away.
func TestASlowDiskIsReplaced(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const work = time.Millisecond
	s := plain(10000, 1, 1)
	s.rate = 100e6
	export := func(t *testing.T, victim string, factor int, from time.Duration) (took time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			s, began := s, time.Now()
			s.work = func(node string) time.Duration {
				if node == victim && time.Since(began) >= from {
					return time.Duration(factor) * work
				}
				return work
			}
			startCluster(t, s).mustRead(everything(), nil)
			took = time.Since(began)
		})
		return took
	}
	healthy := export(t, "", 1, 0)
	if t.Logf("healthy: %v", healthy); healthy > 10000*work*103/100 {
		t.Errorf("trials of spares make a healthy export take %v", healthy)
	}
	// With one seed, these are the data, the witness and the spare.
	for _, victim := range []string{"storage-0-a", "storage-0-b", "storage-0-c"} {
		for _, factor := range []int{2, 10} {
			for _, from := range []time.Duration{0, 2 * time.Second} {
				t.Run(fmt.Sprintf("%s at 1/%d from %v", victim, factor, from), func(t *testing.T) {
					t.Parallel()
					took := export(t, victim, factor, from)
					if t.Logf("took %v", took); took > healthy*11/10 {
						t.Errorf("at 1/%d of its speed: %v, against %v", factor, took, healthy)
					}
				})
			}
		}
	}
}

// A frame of digests takes this scan a quarter of a second.
func TestASlowScanDoesNotWaitToFillItsFrames(t *testing.T) {
	s := plain(4000, 1, 1)
	s.rate, s.work = 100e6, func(string) time.Duration { return time.Millisecond }
	for name, req := range longAndShort() {
		scenario(t, name, s, func(t *testing.T, c *cluster) {
			got := c.mustRead(req, nil)
			if t.Logf("paused for %v", got.longestPause); got.longestPause > 150*time.Millisecond {
				t.Errorf("the client saw a pause of %v", got.longestPause)
			}
		})
	}
}

func TestAStalledReaderIsParkedAndBlamesNobody(t *testing.T) {
	s := plain(8000, 4, 4, 2, 1)
	scenario(t, "30 s", s, func(t *testing.T, c *cluster) {
		c.mustRead(everything(), func(frames int) {
			if frames != 15 {
				return
			}
			time.Sleep(3 * time.Second)
			races := c.races()
			time.Sleep(27 * time.Second)
			c.requireIdle("root-0")
			if status := c.process("root-0").engine.Queries(); len(status) != 1 || status[0].WaitsFor != query.WaitsForClient {
				t.Errorf("the root reports %+v", status)
			}
			if c.races() != races {
				t.Error("the stall set off switching")
			}
		})
		if got := c.suspects(); len(got) > 0 {
			t.Errorf("healthy nodes were blamed: %v", got)
		}
	})
}

func TestMemoryIsFlatWhileOneOf400InputsStalls(t *testing.T) {
	long.Only(t)
	s := plain(20000, 200, 1)
	s.rate = 50e3
	for _, spare := range []bool{true, false} {
		scenario(t, fmt.Sprint("spare=", spare), s, func(t *testing.T, c *cluster) {
			ledger := c.process("root-0").ledger
			var watch sync.WaitGroup
			c.mustRead(everything(), func(frames int) {
				if frames != 20 {
					return
				}
				victim := c.topology.Node(c.busy(topology.Storage)[0])
				for _, replica := range c.topology.Replicas(victim.Shard) {
					if !spare && c.process(replica.Name).streams() == 0 {
						c.kill(replica.Name)
					}
				}
				before, thaw := ledger.Reserved(), freeze(c, victim.Name)
				watch.Go(func() {
					defer thaw()
					// A window may double once more before the merge runs into the stall.
					peak, limit := int64(0), 2*before
					for range 50 {
						time.Sleep(100 * time.Millisecond)
						peak = max(peak, ledger.Reserved())
					}
					if t.Logf("reserved %d before the stall, at most %d in it", before, peak); peak > limit {
						t.Errorf("memory grew past %d", limit)
					}
				})
			})
			watch.Wait()
		})
	}
}

func TestCancellationPassesFrozenServers(t *testing.T) {
	s := plain(4000, 4, 4, 2, 1)
	for name, victims := range map[string][]string{"none": nil, "mid": {"mid-0"}, "leaf": {"leaf-3"}, "both": {"mid-0", "leaf-0"}} {
		for how, afflict := range map[string]mishap{"frozen": freeze, "vanished": vanish} {
			scenario(t, name+"/"+how, s, func(t *testing.T, c *cluster) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				_, err := c.read(ctx, everything(), func(frames int) {
					if frames == 10 {
						for _, victim := range victims {
							t.Cleanup(afflict(c, victim))
						}
						cancel()
					}
				})
				if err == nil {
					t.Fatal("a cancelled query ended whole")
				}
				time.Sleep(900 * time.Millisecond)
				c.requireIdle(victims...)
			})
		}
	}
}

// With more memory, the worker skips more tiers.
func TestACancelledTaskIsFreedPastItsFrozenWorker(t *testing.T) {
	long.Only(t)
	for _, children := range []int{0, 4, 8} {
		for _, victims := range [][]string{{"leaf-1"}, {"mid-0"}, {"root-1"}, {"leaf-0", "mid-0"}} {
			s := plain(0, 8, 4, 2, 2)
			r := rand.New(rand.NewPCG(1, 1))
			for i := range 1000 {
				s.data.add(heavySeries(r, i, 8, 16<<10), nil)
			}
			s.children, s.unwatched = children, true
			scenario(t, fmt.Sprint(children, victims), s, func(t *testing.T, c *cluster) {
				worker := c.process(victims[0])
				result, err := worker.engine.Open(t.Context(), everything(), query.Client{Task: true, TaskID: "a task"})
				if err != nil {
					t.Fatal(err)
				}
				defer result.Close()
				time.Sleep(time.Second)
				root := c.process("root-0").engine
				root.AbandonTask(worker.node, "a task")
				if time.Sleep(time.Second); len(c.busy(topology.Storage)) < 8 {
					t.Fatalf("only %v scan for a worker that answers", c.busy(topology.Storage))
				}
				for _, victim := range victims {
					t.Cleanup(freeze(c, victim))
				}
				go root.AbandonTask(worker.node, "a task")
				time.Sleep(900 * time.Millisecond)
				c.requireIdle(victims...)
			})
		}
	}
}

func killTwo(c *cluster, shard int) (restart func()) {
	replicas := c.topology.Replicas(shard)
	first, second := kill(c, replicas[0].Name), kill(c, replicas[1].Name)
	return func() { first(); second() }
}

func TestTheErrorNamesEveryMissingShard(t *testing.T) {
	scenario(t, "three", plain(100, 6, 2, 2, 1), func(t *testing.T, c *cluster) {
		want := []int{0, 1, 5}
		for _, shard := range want {
			killTwo(c, shard)
		}
		began := time.Now()
		_, err := c.read(t.Context(), everything(), nil)
		if !fault.Is(err, fault.ShardUnavailable) || !slices.Equal(fault.From(err).Shards, want) {
			t.Fatalf("got %#v", err)
		}
		if waited := time.Since(began); waited < stream.DefaultShardWait || waited > stream.DefaultShardWait+time.Second {
			t.Errorf("waited %v", waited)
		}
	})
}

func TestWhatNoReplicaCanReadEndsTheQueryAlsoAfterAnEdit(t *testing.T) {
	s := plain(20, 1, 1)
	s.unreadable, s.data.lagging = true, map[int]int{0: -1}
	scenario(t, "one shard", s, func(t *testing.T, c *cluster) {
		ctx, cancel := context.WithTimeout(t.Context(), stream.DefaultShardWait+time.Second)
		defer cancel()
		_, err := c.read(ctx, everything(), nil)
		if !fault.Is(err, fault.ShardUnavailable) || !strings.Contains(err.Error(), "the store is damaged") {
			t.Errorf("the query does not fail with the cause in time, but with: %v", err)
		}
		if c.editRecords.Load() == 0 {
			t.Error("no replica has named its edit")
		}
	})
}

// A mid skips a shard and dies. The shard returns, and the mid's replacement ends cleanly.
func TestAGapOutlivesTheServerThatFoundIt(t *testing.T) {
	scenario(t, "mid", plain(3000, 4, 4, 2, 1), func(t *testing.T, c *cluster) {
		restart, req := killTwo(c, 1), everything()
		req.AllowPartial = true
		got := c.mustRead(req, func(frames int) {
			if frames == 10 {
				restart()
				c.kill("mid-0")
			}
		})
		after, missed := got.gaps[1]
		if !missed || !after.IsZero() || len(got.gaps) != 1 {
			t.Fatalf("gaps are %v", got.gaps)
		}
	})
}

func TestFrozenSparesDoNotCostATimeoutEach(t *testing.T) {
	s := plain(4000, 1, 4, 1)
	scenario(t, "three of four leaves", s, func(t *testing.T, c *cluster) {
		got := c.mustRead(everything(), func(frames int) {
			if frames == 10 {
				for _, leaf := range c.topology.Tier(1)[:3] {
					t.Cleanup(freeze(c, leaf.Name))
				}
			}
		})
		if got.longestPause > 250*time.Millisecond {
			t.Errorf("the client saw a pause of %v", got.longestPause)
		}
	})
}
