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

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

var (
	siteNames = topology.Sites{"a", "b", "c"}
	// siteTrips makes b the nearest site to a, and a the nearest to b and c.
	siteTrips = []time.Duration{10 * time.Millisecond, 30 * time.Millisecond, 40 * time.Millisecond}
)

// placeInSites deals out the servers of each tier in turn. A shard's seats begin in a site that depends on the shard.
func (c *cluster) placeInSites() {
	if c.sites == nil {
		return
	}
	c.fabric.siteOf, c.fabric.trips = map[string]int{}, c.sites
	dealt := map[int]int{}
	for _, node := range c.topology.Nodes {
		site := (dealt[node.Tier] + max(node.Shard, 0)) % len(siteNames)
		dealt[node.Tier]++
		node.Rack, c.fabric.siteOf[node.Name] = siteNames[site], site
	}
	c.topology.Sites = siteNames
	c.topology = c.topology.With(topology.Layout{})
}

// inSites is 12 shards in three sites. An export of its 12 MB takes about as many seconds as it is given.
func inSites(seconds float64, tiers ...int) setup {
	data := *siteData()
	return setup{
		shape: topology.Shape{Shards: siteShards, Tiers: tiers}, data: &data, seed: 1, ledger: 1 << 30,
		latency: 200 * time.Microsecond, rate: gigabit, sites: siteTrips,
		work: func(string) time.Duration {
			return time.Duration(seconds * siteShards / siteSeries * float64(time.Second))
		},
	}
}

const siteShards, siteSeries = 12, 6000

var siteData = sync.OnceValue(func() *dataset {
	r, d := rand.New(rand.NewPCG(1, 1)), newDataset(siteShards)
	for i := range siteSeries {
		d.add(stored{keyOf(i, ""), r.IntN(siteShards), noise(r, 300)}, nil)
	}
	return d
})

func (c *cluster) namesIn(site string) (names []string) {
	for _, node := range topology.InSite(site, c.topology.Nodes) {
		names = append(names, node.Name)
	}
	return names
}

// replicaIn returns the first shard's replica in a site.
func (c *cluster) replicaIn(site string) string {
	replicas := c.topology.Replicas(0)
	return topology.InSite(site, replicas[:])[0].Name
}

// cutSites holds up all that passes between two sites.
func (c *cluster) cutSites(a, b string) (end func()) {
	add := func(n int) {
		c.fabric.change(func() {
			for _, x := range c.namesIn(a) {
				for _, y := range c.namesIn(b) {
					c.fabric.cut[path{x, y}] += n
					c.fabric.cut[path{y, x}] += n
				}
			}
		})
	}
	add(1)
	end = sync.OnceFunc(func() { add(-1) })
	c.t.Cleanup(end)
	return end
}

// A crossing is what an export has cost.
type crossing struct {
	took, pause time.Duration
	// share is the bytes between sites, over those of the result.
	share float64
}

func (x crossing) String() string {
	return fmt.Sprintf("%v, a pause of %v, and %.1f%% across", x.took.Round(time.Millisecond), x.pause.Round(time.Millisecond), 100*x.share)
}

// exportAcross exports everything. It calls midway a second after the start.
func (c *cluster) exportAcross(midway func()) crossing {
	c.t.Helper()
	if midway != nil {
		time.AfterFunc(time.Second, midway)
	}
	began, before := time.Now(), c.fabric.across.Load()
	got := c.mustRead(allRanges(), nil)
	x := crossing{time.Since(began), got.longestPause, float64(c.fabric.across.Load()-before) / float64(got.bytes)}
	c.t.Log(x)
	return x
}

func oneSeries() stream.Query {
	req := everything()
	req.Through = keyOf(0, "")
	return req
}

func (c *cluster) timeOf(req stream.Query) time.Duration {
	c.t.Helper()
	began := time.Now()
	c.mustRead(req, nil)
	return time.Since(began)
}

// settle gives the servers the time to measure the sites, and dials the links that reads need.
func (c *cluster) settle() {
	time.Sleep(2 * time.Second)
	c.mustRead(oneSeries(), nil)
}

// digestShare is a little more than what the witness and the pings send across in these tests.
const digestShare = 0.05

var siteTrees = map[string][]int{"a whole tree": {6, 3, 3}, "roots alone": {3}, "sites that lack tiers": {2, 1, 3}}

func TestAnExportStaysInItsSite(t *testing.T) {
	long.Only(t)
	for name, tiers := range siteTrees {
		for home := range siteNames {
			s := inSites(2, tiers...)
			s.task, s.children = home == 1, siteShards
			scenario(t, fmt.Sprint(name, "/", home), s, func(t *testing.T, c *cluster) {
				c.home = home
				c.settle()
				if x := c.exportAcross(nil); x.share > digestShare {
					t.Errorf("the export has left its site: %v", x)
				}
			})
		}
	}
}

func TestASmallQueryTakesOneTripToTheNearestSite(t *testing.T) {
	for home, nearest := range []time.Duration{siteTrips[0], siteTrips[0], siteTrips[1]} {
		s := inSites(0, 6, 3, 3)
		scenario(t, siteNames[home], s, func(t *testing.T, c *cluster) {
			c.home = home
			c.settle()
			if took := c.timeOf(oneSeries()); took > nearest+3*time.Millisecond {
				t.Errorf("the query took %v, and the nearest site is %v away", took, nearest)
			}
		})
	}
}

func TestALostSiteOrLinkCostsOneShortPause(t *testing.T) {
	long.Only(t)
	for name, lose := range map[string]func(c *cluster){
		"the nearest site is killed":  func(c *cluster) { c.afflict(kill, c.namesIn("b")) },
		"the nearest site is cut off": func(c *cluster) { c.afflict(cutOff, c.namesIn("b")) },
		"the other site is cut off":   func(c *cluster) { c.afflict(cutOff, c.namesIn("c")) },
		"the link to the nearest one": func(c *cluster) { c.cutSites("a", "b") },
	} {
		for _, task := range []bool{false, true} {
			s := inSites(4, 6, 3, 3)
			s.task, s.children = task, siteShards
			scenario(t, fmt.Sprint(name, "/task=", task), s, func(t *testing.T, c *cluster) {
				c.settle()
				healthy := c.exportAcross(nil)
				if x := c.exportAcross(func() { lose(c) }); x.took > healthy.took+time.Second || x.pause > time.Second || x.share > 2*digestShare {
					t.Errorf("the loss has cost too much: %v", x)
				}
				if x := c.exportAcross(nil); x.took > healthy.took*11/10 || x.share > digestShare {
					t.Errorf("an export after the loss costs too much: %v", x)
				}
				if took := c.timeOf(oneSeries()); took > siteTrips[1]+20*time.Millisecond {
					t.Errorf("a small query took %v", took)
				}
			})
		}
	}
}

// The third site is so far that handshakes with it count.
func TestALostLinkAddsAtMostASecondToAnExport(t *testing.T) {
	long.Only(t)
	s := inSites(4, 6, 3, 3)
	s.sites = []time.Duration{10 * time.Millisecond, 40 * time.Millisecond, 40 * time.Millisecond}
	clusters := 50 // the time of an export without a fault varies by 0.3 s
	if testing.Short() {
		clusters = 2
	}
	for range clusters {
		scenario(t, "cut", s, func(t *testing.T, c *cluster) {
			c.settle()
			healthy := c.exportAcross(nil)
			if added := c.exportAcross(func() { c.cutSites("a", "b") }).took - healthy.took; added > time.Second {
				t.Errorf("the loss has added %v", added)
			}
		})
	}
}

// The servers have never read from the lost site, so none of its nodes is a suspect.
func TestTheFirstQueryAfterTheLossOfASiteDoesNotWaitForIt(t *testing.T) {
	scenario(t, "cut off", inSites(0, 6, 3, 3), func(t *testing.T, c *cluster) {
		time.Sleep(2 * time.Second)
		c.afflict(cutOff, c.namesIn("b"))
		time.Sleep(1100 * time.Millisecond)
		if took := c.timeOf(oneSeries()); took > 6*siteTrips[1] || c.races() > 0 {
			t.Errorf("the query has waited for the lost site: it took %v, with %d races", took, c.races())
		}
	})
}

func TestAServerIsReplacedWithinItsSite(t *testing.T) {
	long.Only(t)
	for name, tiers := range map[string][]int{"mid-0": {6, 3, 3}, "leaf-0": {3, 3}} {
		for how, afflict := range map[string]mishap{"frozen": freeze, "killed": kill} {
			scenario(t, name+"/"+how, inSites(4, tiers...), func(t *testing.T, c *cluster) {
				c.settle()
				if x := c.exportAcross(func() { c.afflict(afflict, []string{name}) }); x.share > 2*digestShare || x.pause > time.Second {
					t.Errorf("its spare was not near: %v", x)
				}
			})
		}
	}
}

func TestTheDataReturnsToItsSite(t *testing.T) {
	long.Only(t)
	// A slow reader never lets an input run dry.
	for name, readerPause := range map[string]time.Duration{"a fast reader": 0, "a slow reader": 100 * time.Millisecond} {
		s := inSites(10, 3)
		scenario(t, name, s, func(t *testing.T, c *cluster) {
			c.settle()
			replica, isBack := c.replicaIn("a"), false
			time.AfterFunc(time.Second, func() { time.AfterFunc(time.Second, kill(c, replica)) })
			c.mustRead(allRanges(), func(int) {
				time.Sleep(readerPause)
				if p := c.process(replica); p != nil && p.incarnation > uint64(len(c.topology.Nodes)) && p.streams() > 0 {
					isBack = isBack || c.process(c.replicaIn("c")).streams()+c.process(c.replicaIn("b")).streams() == 1
				}
			})
			if !isBack {
				t.Error("the shard has stayed away")
			}
		})
	}
}

func TestOnlyAMuchFasterReplicaInAnotherSiteReplacesASlowOne(t *testing.T) {
	long.Only(t)
	for name, test := range map[string]struct {
		factor  float64
		from    time.Duration
		longest time.Duration
		most    float64
	}{
		"a little slow":    {1.5, 0, 9 * time.Second, 0.06},
		"always very slow": {10, 0, 10 * time.Second, 0.15},
		"suddenly so":      {10, time.Second, 10 * time.Second, 0.15},
	} {
		s := inSites(5, 3)
		usual, since := s.work(""), new(time.Time)
		s.work = func(node string) time.Duration {
			if node == "storage-0-a" && !since.IsZero() && time.Now().After(*since) {
				return time.Duration(test.factor * float64(usual))
			}
			return usual
		}
		scenario(t, name, s, func(t *testing.T, c *cluster) {
			c.settle()
			*since = time.Now().Add(test.from)
			if x := c.exportAcross(nil); x.took > test.longest || x.share > test.most {
				t.Errorf("the export cost %v", x)
			}
		})
	}
}

// Site a reaches only c's replica of the shard, and site c reaches two.
func TestAShardIsReadThroughTheSiteThatReachesTwoOfItsReplicas(t *testing.T) {
	long.Only(t)
	for name, tiers := range siteTrees {
		scenario(t, name, inSites(0, tiers...), func(t *testing.T, c *cluster) {
			c.settle()
			tallies := c.tally()
			c.cutSites("a", "b")
			c.afflict(kill, []string{c.replicaIn("a")})
			first := c.timeOf(oneSeries())
			if second := c.timeOf(oneSeries()); first > 1500*time.Millisecond || second > 150*time.Millisecond {
				t.Errorf("the first query took %v, and the second %v", first, second)
			}
			if x := c.exportAcross(nil); x.share > digestShare+0.1 {
				t.Errorf("more than that shard has come from afar: %v", x)
			}
			began := time.Now()
			if now := c.tally(); !slices.Equal(now, tallies) || time.Since(began) > 500*time.Millisecond {
				t.Errorf("after %v the tallies are %v, and were %v", time.Since(began), now, tallies)
			}
		})
	}
}

// A machine without power answers nothing, where a killed process is refused at once. It may take the site's only leaf with it.
func TestADetourDoesNotWaitForAMachineWithoutPower(t *testing.T) {
	for name, test := range map[string]struct {
		tiers []int
		lost  []string
	}{"roots alone": {[]int{3}, nil}, "the only leaf": {[]int{4, 2, 3}, []string{"leaf-2"}}} {
		scenario(t, name, inSites(0, test.tiers...), func(t *testing.T, c *cluster) {
			c.settle()
			c.cutSites("a", "b")
			c.afflict(cutOff, append(test.lost, c.replicaIn("c")))
			time.Sleep(5 * time.Second)
			first := c.timeOf(oneSeries())
			if second := c.timeOf(oneSeries()); first > 1500*time.Millisecond || second > 150*time.Millisecond {
				t.Errorf("the first query took %v, and the second %v", first, second)
			}
		})
	}
}

func TestACancelledQueryIsFreedPastAFrozenServerInAnotherSite(t *testing.T) {
	s := inSites(20, 9, 3, 3)
	s.unwatched = true
	scenario(t, "a mid", s, func(t *testing.T, c *cluster) {
		c.settle()
		ctx, leave := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, func() {
			c.afflict(freeze, []string{"mid-0"})
			leave()
		})
		if _, err := c.read(ctx, allRanges(), nil); err == nil {
			t.Fatal("the export ended before its client left")
		}
		time.Sleep(900 * time.Millisecond)
		c.requireIdle("mid-0")
	})
}

// TestSiteSchedules has sites and links fail at random, beside single servers. A quorum of every shard is always in reach
// of some site, so each query must give the whole answer.
func TestSiteSchedules(t *testing.T) {
	eachSeed(t, *schedules/2, func(t *testing.T, seed uint64) (outcome string) {
		synctest.Test(t, func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 4))
			s := randomSetup(r, seed)
			s.shape.Tiers[len(s.shape.Tiers)-1], s.task, s.children = 3+r.IntN(3), r.IntN(2) == 0, r.IntN(9)
			for range siteNames {
				s.sites = append(s.sites, time.Duration(1+r.IntN(60))*time.Millisecond)
			}
			req, c := randomRequest(r, s.data), startCluster(t, s)
			c.home = r.IntN(len(siteNames))
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			var faults sync.WaitGroup
			own := rand.New(rand.NewPCG(r.Uint64(), 2))
			faults.Go(func() { c.tormentSites(ctx, own) })
			got, err := c.read(ctx, req, randomReader(r))
			cancel()
			faults.Wait()
			if wrong := got.check(c.data.expect(req), err == nil); wrong != nil || err != nil {
				t.Errorf("the query ended with %v, and its answer is wrong by %v", err, wrong)
			}
			time.Sleep(11 * time.Second) // a lease
			c.requireIdle()
			outcome = outcomeOf(got, err)
		})
		return outcome
	})
}

// tormentSites brings about one fault after another. The clients' own site is only ever killed, since they would wait for its root.
func (c *cluster) tormentSites(ctx context.Context, r *rand.Rand) {
	pause := func(longest time.Duration) {
		select {
		case <-time.After(time.Duration(r.Int64N(int64(longest)))):
		case <-ctx.Done():
		}
	}
	for i := 0; i < 8 && ctx.Err() == nil; i++ {
		pause(300 * time.Millisecond)
		site, node := r.IntN(len(siteNames)), c.topology.Nodes[r.IntN(len(c.topology.Nodes))]
		var end func()
		switch afflict := nodeMishaps[r.IntN(len(nodeMishaps))]; {
		case r.IntN(3) == 0:
			end = c.cutSites(siteNames[site], siteNames[(site+1)%len(siteNames)])
		case r.IntN(2) == 0 && node.Role != topology.Root:
			end = c.afflict(afflict, []string{node.Name})
		case site == c.home:
			end = c.afflict(kill, c.namesIn(siteNames[site]))
		default:
			end = c.afflict(afflict, c.namesIn(siteNames[site]))
		}
		pause([]time.Duration{400 * time.Millisecond, 5 * time.Second, 30 * time.Second}[r.IntN(3)])
		end()
	}
}
