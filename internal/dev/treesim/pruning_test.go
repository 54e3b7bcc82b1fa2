package treesim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// canMatch is a replica whose filter is exact.
func (c *cluster) canMatch(node *topology.Node) func(context.Context, wire.MatchRequest) (wire.MatchReply, error) {
	return func(_ context.Context, req wire.MatchRequest) (wire.MatchReply, error) {
		c.fabric.awaitDisk(node.Name)
		c.matchCalls.Add(1)
		residue, err := c.growth.check(node, stream.Request{Modulus: req.Modulus})
		if err != nil || c.data.cannotTell != nil && c.data.cannotTell(node) {
			return wire.MatchReply{}, fault.New(fault.Unavailable, "it cannot tell")
		}
		held, edit := c.data.open(node.Shard%c.shape.Shards, node.Replica, 0)
		has := map[uint64]bool{}
		for _, s := range c.growth.within(residue, held) {
			for label, rest := s.key.CutLabel(); len(label) > 0 && s.Len() > 0; label, rest = rest.CutLabel() {
				has[selector.HashLabel(label)] = has[selector.HashLabel(label)] || !time.Now().Before(c.data.savedAt[string(s.key)])
			}
		}
		reply := wire.MatchReply{
			Matches: selector.NewMatches(req.Selectors), Cutoff: c.data.cutoffOf(node.Shard),
			Standing: stream.AppendStanding(nil, c.standingOf(node, edit, req.Confirmed)),
		}
		return reply, req.Terms.Match(reply.Matches, func(hash uint64) bool { return has[hash] })
	}
}

const manyShards = 40

// wide is a cluster that is large enough to prune. Series n lies on shard n modulo manyShards.
func wide(tiers ...int) setup {
	s, r := plain(0, manyShards, tiers...), rand.New(rand.NewPCG(1, 1))
	for n := range 2 * manyShards {
		s.data.add(stored{keyOf(n, ""), n % manyShards, noise(r, 8)}, nil)
	}
	s.rate, s.data.knows = gigabit, allAlike
	s.children = 2048 // so that a root has the memory to read storage nodes itself
	return s
}

// numbered returns the query for some series.
func numbered(numbers ...int) stream.Query {
	req := everything()
	req.Selectors = nil
	for _, n := range numbers {
		req.Selectors = append(req.Selectors, selector.Selector{{Name: "n", Value: fmt.Sprintf("%06d", n)}})
	}
	return req
}

// requireShards requires the right answer, from the given shards.
func (c *cluster) requireShards(req stream.Query, want ...int) *reading {
	c.t.Helper()
	c.scanned.Clear()
	got := c.mustRead(req, nil)
	if shards := c.scannedShards(); !slices.Equal(shards, want) {
		c.t.Errorf("the query read the shards %v, and not %v", shards, want)
	}
	return got
}

func (c *cluster) scannedShards() (shards []int) {
	for shard := range c.scanned.Range {
		shards = append(shards, shard.(int))
	}
	slices.Sort(shards)
	return shards
}

func TestASelectiveQueryReadsOnlyItsShards(t *testing.T) {
	scenario(t, "", wide(8, 2, 1), func(_ *testing.T, c *cluster) {
		c.requireShards(numbered(47), 7)
		c.requireShards(numbered(3, 43, 9), 3, 9)
		c.requireShards(numbered(999))
		listed := everything()
		listed.Selectors = []selector.Selector{{{Type: labels.MatchRegexp, Name: "n", Value: "000001|000002"}, {Name: "odd", Value: "1"}}}
		c.requireShards(listed, 1)
		listed.Selectors = append(listed.Selectors, selector.Selector{{Type: labels.MatchRegexp, Name: "n", Value: "00000."}})
		c.requireShards(listed, c.topology.AllShards()...)
		c.requireShards(stream.Query{PromQL: `sum(m{n="000005"}) + sum(m{n="000006"} offset 1m)`, Step: 60_000, Request: stream.Request{End: 600_000}}, 5, 6)
		time.Sleep(time.Second)
		c.requireIdle()
	})
}

func TestWaitingQueriesShareARound(t *testing.T) {
	scenario(t, "", wide(8, 2, 1), func(t *testing.T, c *cluster) {
		const queries = wire.MaxMatchSelectors + 100
		var clients sync.WaitGroup
		for n := range queries {
			clients.Go(func() { c.mustRead(numbered(n), nil) })
		}
		if clients.Wait(); c.matchCalls.Load() > 4*2*manyShards {
			t.Errorf("%d queries took %d calls to replicas", queries, c.matchCalls.Load())
		}
	})
}

func TestClientsThatAskAgainAndAgainComeToShareEachRound(t *testing.T) {
	s := wide(8, 2, 1)
	s.latency = 5 * time.Millisecond
	scenario(t, "", s, func(t *testing.T, c *cluster) {
		const count, queries = 16, 20
		var clients sync.WaitGroup
		for n := range count {
			clients.Go(func() {
				for range queries {
					time.Sleep(time.Duration(n) * time.Millisecond)
					c.mustRead(numbered(n), nil)
				}
			})
		}
		clients.Wait()
		rounds := c.matchCalls.Load() / (2 * manyShards)
		if rounds > 2*queries {
			t.Errorf("%d queries of each client took %d rounds", queries, rounds)
		}
	})
}

func TestALabelThatIsOnMostShardsIsSeldomAskedFor(t *testing.T) {
	scenario(t, "", wide(8, 2, 1), func(t *testing.T, c *cluster) {
		odd := everything()
		odd.Selectors, odd.Through = []selector.Selector{{{Name: "odd", Value: "1"}}}, keyOf(1, "")
		for range 30 {
			c.mustRead(odd, nil)
		}
		if rounds := c.matchCalls.Load() / (2 * manyShards); rounds > 10 {
			t.Errorf("30 queries took %d rounds", rounds)
		}
		c.requireShards(numbered(47), 7)
	})
}

// The replicas have answered the first query's round when the series is saved, but the round is not over.
func TestAQueryDoesNotUseARoundThatHasBegun(t *testing.T) {
	s := wide(8, 2, 1)
	s.latency = 2 * time.Millisecond
	scenario(t, "", s, func(_ *testing.T, c *cluster) {
		c.mustRead(numbered(1), nil) // dials the links
		time.Sleep(time.Second)
		const saving = 7 * time.Millisecond
		c.data.savedAt = map[string]time.Time{string(keyOf(47, "")): time.Now().Add(saving)}
		var first sync.WaitGroup
		first.Go(func() { _, _ = c.read(c.t.Context(), numbered(47), nil) })
		time.Sleep(saving)
		c.mustRead(numbered(47), nil)
		first.Wait()
	})
}

func TestOneReplicaCannotRuleASeriesOut(t *testing.T) {
	s := wide(8, 2, 1)
	for shard := range manyShards { // for every order of asking
		s.data.replicas[shard][shard/3%3] = nil
	}
	scenario(t, "", s, func(_ *testing.T, c *cluster) {
		for n := range 9 {
			c.requireShards(numbered(n), n)
		}
	})
}

func TestAStaleReplicaCannotRuleASeriesOut(t *testing.T) {
	long.Only(t)
	for name, says := range stalenesses {
		for stale := range 3 {
			s, lagging := wide(4, 1), (stale+1)%3
			whole := s.data.replicas[0][0]
			s.data.replicas[0][stale], s.data.replicas[0][lagging] = nil, nil
			s.data.caughtUp[lagging] = func() []stored { return whole }
			s.data.knows = func(replica int, standing *stream.Standing) {
				if standing.Shard == 0 {
					says(replica, stale, lagging, standing)
				}
			}
			scenario(t, fmt.Sprint(name, "/", stale), s, func(_ *testing.T, c *cluster) { c.requireShards(numbered(0), 0) })
		}
	}
}

func TestAShardThatCannotTellIsRead(t *testing.T) {
	old := wide(8, 2, 1)
	old.data.cannotTell = func(n *topology.Node) bool { return n.Shard == 3 && n.Replica == 0 || n.Shard == 4 && n.Replica > 0 }
	scenario(t, "two replicas refuse", old, func(_ *testing.T, c *cluster) { c.requireShards(numbered(7), 4, 7) })

	behind := wide(8, 2, 1)
	behind.data.confirmed.Raise(series.Residue{Remainder: 5, Modulus: manyShards}, stream.Entry{Term: 1, Index: 9})
	scenario(t, "it lacks a confirmed write", behind, func(t *testing.T, c *cluster) {
		if _, err := c.read(t.Context(), numbered(7), nil); !fault.Is(err, fault.ShardUnavailable) {
			t.Errorf("the query has passed the shard by, and ends with %v", err)
		}
	})

	lost := wide(8, 2, 1)
	lost.data.overridden = map[int]int64{9: 1000}
	scenario(t, "it has had a loss", lost, func(t *testing.T, c *cluster) {
		if got := c.requireShards(numbered(7), 7, 9).overrides.All(); !slices.Equal(got.Shards, []int{9}) {
			t.Errorf("the query warns of %v", got)
		}
	})

	for name, hurt := range map[string]mishap{"killed": kill, "frozen": freeze} {
		scenario(t, "two replicas are "+name, wide(8, 2, 1), func(t *testing.T, c *cluster) {
			defer hurt(c, c.topology.Replicas(11)[0].Name)()
			defer hurt(c, c.topology.Replicas(11)[2].Name)()
			req := numbered(7)
			req.ShardWait = 0
			if _, err := c.read(t.Context(), req, nil); !fault.Is(err, fault.ShardUnavailable) {
				t.Errorf("the query has passed the shard by, and ends with %v", err)
			}
			req.AllowPartial = true
			if gaps := c.mustRead(req, nil).gaps; len(gaps) != 1 {
				t.Errorf("the query has the gaps %v", gaps)
			}
			req.AllowUnconfirmed = true
			if got := c.mustRead(req, nil); !slices.Equal(got.unconfirmed, []int{11}) {
				t.Errorf("the query names %v as unconfirmed", got.unconfirmed)
			}
		})
	}
}

func TestAPrunedQueryMeetsTheLatestCutoff(t *testing.T) {
	s := wide(8, 2, 1)
	s.data.cutoffs = map[int]int64{20: 60_000, 30: 120_000}
	scenario(t, "", s, func(t *testing.T, c *cluster) {
		req := numbered(7)
		req.Start = 120_000
		c.requireShards(req, 7)
		req.Start--
		_, err := c.read(t.Context(), req, nil)
		if cutoff, _ := req.PastCutoff(err); cutoff != 120_000 {
			t.Errorf("the query has missed the cutoff, and ends with %v", err)
		}
		_, err = c.read(t.Context(), stream.Query{PromQL: `m{n="000007"}`, Request: stream.Request{Start: 119_999, End: 119_999}}, nil)
		if err == nil {
			t.Error("the plan has missed the cutoff")
		}
	})
}

func TestAFrozenNodeCostsOtherShardsQueriesLittle(t *testing.T) {
	long.Only(t)
	for _, name := range []string{"storage-0-a", "storage-0-b", "leaf-0", "mid-0"} {
		scenario(t, name, wide(8, 2, 1), func(t *testing.T, c *cluster) {
			for range 20 {
				c.mustRead(numbered(39), nil)
			}
			if c.topology.Node(name) == nil {
				t.Fatal("there is no such node")
			}
			defer freeze(c, name)()
			var slowest, all time.Duration
			for range 100 {
				began := time.Now()
				c.requireShards(numbered(39), 39)
				slowest, all = max(slowest, time.Since(began)), all+time.Since(began)
				time.Sleep(50 * time.Millisecond)
			}
			if t.Logf("the slowest took %v, and the mean %v", slowest, all/100); slowest > 60*time.Millisecond || all/100 > 5*time.Millisecond {
				t.Error("the queries were held up")
			}
		})
	}
}

// exhaust asks more than a root with sites answers without rounds.
func (c *cluster) exhaust() {
	var clients sync.WaitGroup
	for range 20 {
		clients.Go(func() { c.mustRead(numbered(7), nil) })
	}
	clients.Wait()
}

func TestARoundTakesOneTripToTheNearestSite(t *testing.T) {
	s := wide(6, 3, 3)
	s.sites = siteTrips
	scenario(t, "", s, func(t *testing.T, c *cluster) {
		c.settle()
		c.exhaust()
		time.Sleep(time.Second)
		if took := c.timeOf(numbered(7)); took > siteTrips[0]+5*time.Millisecond {
			t.Errorf("a lone query took %v", took)
		}
		c.exhaust()
		began := time.Now()
		if c.requireShards(numbered(7), 7); time.Since(began) > 2*siteTrips[0]+5*time.Millisecond {
			t.Errorf("the round and the read took %v", time.Since(began))
		}
		c.cutSites("a", "b")
		c.exhaust()
		time.Sleep(3 * time.Second)
		c.exhaust()
		c.requireShards(numbered(7), 7)
	})
}

func TestARoundDoesNotWaitForAReplicaBehindACutLink(t *testing.T) {
	s := wide(6, 3, 3)
	s.sites = siteTrips
	scenario(t, "", s, func(t *testing.T, c *cluster) {
		c.settle()
		c.cutSites("a", "b")
		c.kill(c.replicaIn("a"))
		for range 3 {
			time.Sleep(2 * time.Second)
			c.exhaust()
		}
		began := time.Now()
		if c.exhaust(); time.Since(began) > 500*time.Millisecond { // a call waits for a second, and the detour takes 0.2
			t.Errorf("the queries were held up for %v", time.Since(began))
		}
	})
}

// TestPruningSchedules asks for a few series at a time, while nodes fail and shards are split.
func TestPruningSchedules(t *testing.T) {
	long.Only(t)
	eachSeed(t, *schedules/20, func(t *testing.T, seed uint64) (outcome string) {
		synctest.Test(t, func(t *testing.T) { outcome = runPruningSchedule(t, seed) })
		return outcome
	})
}

func runPruningSchedule(t *testing.T, seed uint64) (outcome string) {
	r := rand.New(rand.NewPCG(seed, 9))
	s, cuts := wide([][]int{{4, 1}, {8, 2, 2}, {1}}[r.IntN(3)]...), r.IntN(6)
	s.seed, s.shape.Spares, s.data = seed, topology.Replicas*cuts, newDataset(manyShards)
	s.data.knows = allAlike
	if seed%2 == 1 {
		s.children = 0 // a root of the usual size, which reads through the tiers below
	}
	for n := range 200 {
		victim := r.IntN(4) - 1
		s.data.add(stored{keyOf(n, ""), r.IntN(8), noise(r, 4)}, func(int) int { return victim })
	}
	c := startCluster(t, s)
	ctx, cancel := context.WithCancel(t.Context())
	var others, clients sync.WaitGroup
	others.Go(func() { c.grow(ctx, rand.New(rand.NewPCG(seed, 10)), cuts) })
	others.Go(func() { c.torment(ctx, rand.New(rand.NewPCG(seed, 11)), nodeMishaps, false) })
	for i := range uint64(4) {
		clients.Go(func() {
			r := rand.New(rand.NewPCG(seed, 12+i))
			for range 10 {
				time.Sleep(time.Duration(r.IntN(200)) * time.Millisecond)
				req := numbered(r.IntN(200), r.IntN(200))
				req.ShardCount = int(c.growth.recorded.Load())
				got, err := c.read(ctx, req, nil)
				if wrong := got.check(c.data.expect(req), true); wrong != nil || err != nil {
					t.Errorf("wrong answer: %v (the query ended with %v)", wrong, err)
				}
			}
		})
	}
	clients.Wait()
	cancel()
	others.Wait()
	time.Sleep(11 * time.Second) // a lease
	c.requireIdle()
	return fmt.Sprintf("every shard was read: %v", len(c.scannedShards()) >= manyShards)
}
