package treesim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/series"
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
		if testing.Short() && s.link > 0 {
			t.Skip("with the race detector, 200 nodes take half a minute")
		}
		t.Parallel()
		synctest.Test(t, func(t *testing.T) { run(t, startCluster(t, s)) })
	})
}

// mustRead requires the whole, right result.
func (c *cluster) mustRead(req stream.Request, each func(frames int)) *reading {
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
	scenario(t, "1 ms a series", s, func(t *testing.T, c *cluster) {
		got := c.mustRead(everything(), nil)
		if t.Logf("paused for %v", got.longestPause); got.longestPause > 150*time.Millisecond {
			t.Errorf("the client saw a pause of %v", got.longestPause)
		}
	})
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

// The data moves from A to C and then to B, the witness, which must not confirm itself.
func TestAWitnessNeverConfirmsItself(t *testing.T) {
	r, d := rand.New(rand.NewPCG(1, 1)), newDataset(1)
	for i := range 3000 {
		var differ func(int) int
		if i%400 == 399 { // too rare for the witness to become a data stream
			differ = func(int) int { return i / 400 % 3 }
		}
		d.add(stored{keyOf(i, ""), 0, randomSamples(r, 100)}, differ)
	}
	for seed := range uint64(12) {
		s := plain(0, 1, 1)
		s.data, s.seed = d, seed+1
		scenario(t, fmt.Sprint(seed), s, func(_ *testing.T, c *cluster) {
			restart := func() {}
			c.mustRead(everything(), func(frames int) {
				restart()
				restart = kill(c, c.topology.Replicas(0)[frames*int(1+seed%2)%3].Name)
			})
		})
	}
}

// While a long series is fetched from a third replica, nothing keeps the data from
// moving to the witness's node. The two must part again before they confirm anything.
func TestTheDataMovesOntoTheWitness(t *testing.T) {
	r, s := rand.New(rand.NewPCG(1, 1)), plain(300, 1, 1)
	s.data.add(stored{keyOf(300, ""), 0, noise(r, 300_000)}, func(i int) int { return i })
	for lacking := range 3 {
		s.data.add(stored{keyOf(301+lacking, ""), 0, randomSamples(r, 10)}, func(int) int { return lacking })
	}
	// Which replica gets which job is the leaf's choice, so try every casting.
	for cast := range 9 {
		scenario(t, fmt.Sprint(cast), s, func(_ *testing.T, c *cluster) {
			late, lost := c.topology.Replicas(0)[cast/3].Name, c.topology.Replicas(0)[cast%3].Name
			restart := kill(c, late)
			c.mustRead(everything(), func(frames int) {
				if frames == 1 {
					restart()
					time.Sleep(3 * time.Second) // until it is no longer a suspect
				} else if c.process("root-0").engine.Stats().Fetches > 0 {
					c.kill(lost)
				}
			})
		})
		// A fetch prefers the witness, and leaves it only if that stalls. After a long stall the witness has moved too.
		for name, isBrief := range map[string]bool{" with a stall": false, " with a brief stall": true} {
			scenario(t, fmt.Sprint(cast, name), s, func(_ *testing.T, c *cluster) {
				stalled, lost := c.topology.Replicas(0)[cast/3].Name, c.topology.Replicas(0)[cast%3].Name
				engine, switches := c.process("root-0").engine, int64(-1) // when the stall began
				c.mustRead(everything(), func(int) {
					switch stats := engine.Stats(); {
					case stats.Fetches == 0:
					case switches < 0:
						switches = stats.Switches
						thaw, end := freeze(c, stalled), time.Now().Add(time.Second)
						go func() {
							for time.Now().Before(end) && (!isBrief || engine.Stats().Switches == stats.Switches) {
								time.Sleep(time.Millisecond)
							}
							thaw()
						}()
					case stats.Switches > switches:
						c.kill(lost)
					}
				})
			})
		}
	}
}

// sample is a one-sample series whose replicas hold the given values, with NaN for none.
func sample(values [3]float64) setup {
	s := plain(0, 1, 1)
	for r, v := range values {
		one := stored{key: keyOf(0, "")}
		if !math.IsNaN(v) || math.Float64bits(v) == series.ContestedNaN {
			one.Append(1000, v)
		}
		s.data.replicas[0][r] = []stored{one}
	}
	return s
}

// From its second query on, a leaf expects the last edit, and only the replica that lags says anything.
func TestAReplicaThatLagsIsFoundInEveryQuery(t *testing.T) {
	s := plain(20, 2, 1)
	s.data.lagging = map[int]int{0: 0, 1: 2}
	scenario(t, "twenty queries", s, func(_ *testing.T, c *cluster) {
		for range 20 { // for every choice of replicas
			c.mustRead(everything(), nil)
		}
	})
}

func TestAnEditCostsOnlyTheNextQueryARecord(t *testing.T) {
	s := plain(20, 2, 1)
	s.data.lagging = map[int]int{0: -1, 1: -1} // both shards have an edit, and no replica lags
	scenario(t, "five queries", s, func(t *testing.T, c *cluster) {
		for range 5 {
			c.mustRead(everything(), nil)
		}
		if n := c.editRecords.Load(); n != 4 {
			t.Errorf("replicas named their edit %d times, want twice for each shard", n)
		}
	})
}

func TestValuesThatDiffer(t *testing.T) {
	none, contested := math.NaN(), math.Float64frombits(series.ContestedNaN)
	for name, test := range map[string]struct {
		values [3]float64
		want   []float64 // any of these; none means an error
	}{
		"replaced during the query": {[3]float64{1, 2, 2}, []float64{1, 2}},
		"deleted during the query":  {[3]float64{1, 1, none}, []float64{1}},
		"contested":                 {[3]float64{contested, contested, contested}, nil},
	} {
		scenario(t, name, sample(test.values), func(t *testing.T, c *cluster) {
			for range 20 { // for every choice of replicas
				got, err := c.read(t.Context(), everything(), nil)
				switch {
				case test.want == nil:
					if err == nil || !strings.Contains(err.Error(), `n="000000"`) || !strings.Contains(err.Error(), "at 1000") {
						t.Fatalf("got %v, %v; want an error that names the sample", got.points, err)
					}
				case err != nil || len(got.points) != 1 || !slices.Contains(test.want, math.Float64frombits(got.points[0].bits)):
					t.Fatalf("got %v, %v; want %v", got.points, err, test.want)
				}
			}
		})
	}
}

// Each leaf has room for one query, and two queries reach them in any order.
func TestQueriesNeverWaitForEachOtherAcrossTiers(t *testing.T) {
	s := plain(2000, 2, 2, 2)
	s.ledgers = map[string]int64{"leaf-0": 600 << 10, "leaf-1": 600 << 10}
	scenario(t, "two", s, func(t *testing.T, c *cluster) {
		c.mustRead(everything(), nil)
		var both sync.WaitGroup
		errs := make([]error, 2)
		for i := range errs {
			both.Go(func() {
				began := time.Now()
				got := &reading{}
				if errs[i] = c.readFrom(t.Context(), c.topology.Tier(2)[i], everything(), got, func() {}); errs[i] == nil {
					if err := got.check(c.data.expect(everything()), true); err != nil {
						t.Error(err)
					}
				} else if !fault.Is(errs[i], fault.MemoryBudget) || time.Since(began) > 100*time.Millisecond {
					t.Errorf("after %v: %v", time.Since(began), errs[i])
				}
			})
		}
		both.Wait()
		if errs[0] == nil && errs[1] == nil {
			t.Error("the leaves had room for both")
		}
	})
}

func TestASmallQueryPassesAFullRoot(t *testing.T) {
	s := plain(2000, 2, 2, 1)
	s.ledgers = map[string]int64{"root-0": 5 << 20}
	scenario(t, "full", s, func(t *testing.T, c *cluster) {
		engine := c.process("root-0").engine
		for {
			result, err := engine.Open(t.Context(), everything(), query.Client{})
			if err != nil {
				if !fault.Is(err, fault.MemoryBudget) || fault.From(err).NeededBytes == 0 {
					t.Fatalf("got %#v", err)
				}
				break
			}
			defer result.Close()
		}
		small := everything()
		small.Through = keyOf(9, "")
		began := time.Now()
		if c.mustRead(small, nil); time.Since(began) > 100*time.Millisecond {
			t.Errorf("the small query took %v", time.Since(began))
		}

		time.AfterFunc(2*time.Second, func() {
			queries := engine.Queries()
			if queued := queries[len(queries)-1]; queued.WaitsFor != query.WaitsForBudget || !engine.Cancel(queued.ID) {
				t.Errorf("the queued query is %+v", queued)
			}
		})
		if _, err := engine.Open(t.Context(), everything(), query.Client{}); !fault.Is(err, fault.Cancelled) {
			t.Errorf("a cancelled query that was queued gave %v", err)
		}
	})
}

// Remote read and striped exports ask for the next frame before they give the last one back.
func TestALargeRecordFollowsAFrameThatIsStillHeld(t *testing.T) {
	r, s := rand.New(rand.NewPCG(1, 1)), plain(1, 1, 1)
	s.data.add(stored{keyOf(1, strings.Repeat("x", 16<<10)), 0, randomSamples(r, 10)}, nil)
	scenario(t, "16 KiB of labels", s, func(t *testing.T, c *cluster) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		result, err := c.process("root-0").engine.Open(ctx, everything(), query.Client{})
		if err != nil {
			t.Fatal(err)
		}
		defer result.Close()
		for {
			frame, err := result.Next(ctx)
			if errors.Is(err, io.EOF) {
				return
			} else if err != nil {
				t.Fatal(err)
			}
			time.AfterFunc(time.Second, func() { result.Done(frame) })
		}
	})
}

// An admitted export must not fail because others have taken the remaining floors since.
func TestLargeRecordsPassAFullServer(t *testing.T) {
	r, s := rand.New(rand.NewPCG(1, 1)), plain(2000, 4, 2, 1)
	for i := range 8 {
		s.data.add(stored{keyOf(2000+i, strings.Repeat("x", 16<<10)), i % 4, randomSamples(r, 10)}, nil)
	}
	s.ledger = 12 << 20
	for _, name := range []string{"root-0", "leaf-0"} {
		scenario(t, name, s, func(_ *testing.T, c *cluster) {
			ledger := c.process(name).ledger
			others := ledger.Empty(flow.Pinned)
			defer others.Release()
			c.mustRead(everything(), func(int) {
				_ = others.Resize(others.Bytes() + ledger.Free(flow.Pinned)) // if the run took some meanwhile, the next call succeeds
			})
		})
	}
}

// A merge needs an input's next record as soon as it has passed on the last. If
// that one filled the window, every input in turn would cost a round trip.
func TestLargeRecordsDoNotCostARoundTripEach(t *testing.T) {
	const shards = 200
	r, d := rand.New(rand.NewPCG(1, 1)), newDataset(shards)
	for i := range 20 * shards {
		d.add(stored{keyOf(i, strings.Repeat("x", 9000)), r.IntN(shards), randomSamples(r, 1)}, nil)
	}
	s := setup{shape: topology.Shape{Shards: shards, Tiers: []int{100, 10, 1}}, data: d, latency: 10 * time.Millisecond, rate: 200e6, ledger: 1 << 30}
	scenario(t, "20 ms", s, func(t *testing.T, c *cluster) {
		began := time.Now()
		c.mustRead(everything(), nil)
		if trips := time.Since(began) / (2 * s.latency); trips > shards/2 {
			t.Errorf("%d shards took %d round trips", shards, trips)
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
