package treesim

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// These tests put the whole tree on links of a size. Package inflight shows how the bound settles in longer runs.

// rootQueue returns what has passed into the root's machine since the last call.
func (c *cluster) rootQueue() (passed totals) {
	c.fabric.change(func() {
		q := &c.fabric.links["root-0"].in
		passed, q.totals = q.totals, totals{}
	})
	return passed
}

func (c *cluster) yields(name string) bool { return c.process(name).network.Foreground().Left() > 0 }

// The windows hold the whole result. Neither a first grant, a probe, a spare nor a move may ask for all that at once.
func TestATaskFillsItsLinkWithAShortQueue(t *testing.T) {
	for name, test := range map[string]struct {
		loss      bool
		leastFull float64
		mean      time.Duration
	}{
		"alone":       {false, 0.9, 30 * time.Millisecond},
		"with a loss": {true, 0.5, 30 * time.Millisecond},
	} {
		s := fleet(1)
		s.task = true
		scenario(t, name, s, func(t *testing.T, c *cluster) {
			for range 3 { // until the bound has settled
				c.mustRead(allRanges(), nil)
			}
			c.rootQueue()
			began := time.Now()
			c.mustRead(allRanges(), func(frames int) {
				if frames == 10 && test.loss {
					c.afflict(freeze, c.doomed(topology.Storage))
				}
			})
			q, took := c.rootQueue(), time.Since(began)
			full, mean := q.busy.Seconds()/took.Seconds(), q.waited/time.Duration(q.packets)
			t.Logf("in %v the link is %.2f full, and its queue %v on average and %v at most", took, full, mean, q.longest)
			if full < test.leastFull {
				t.Errorf("the link is only %.2f full", full)
			}
			if mean > test.mean || q.longest > 50*time.Millisecond {
				t.Errorf("the queue grows to %v, and is %v on average", q.longest, mean)
			}
		})
	}
}

// Grants to links that are still being dialled would outlast their leases, and then all be answered at once.
func TestSlowHandshakesLetNoGrantsPileUp(t *testing.T) {
	s := fleet(1)
	s.task = true
	scenario(t, "800 ms", s, func(t *testing.T, c *cluster) {
		time.AfterFunc(800*time.Millisecond, deafen(c, "root-0"))
		c.export(nil)
		if q := c.rootQueue(); q.longest > 50*time.Millisecond {
			t.Errorf("the queue grows to %v", q.longest)
		}
	})
}

// On smallFramesLink the leaves' windows stay small, and so do their frames.
const largeFramesLink, smallFramesLink = gigabit / 2, gigabit / 8

func TestSmallFramesDoNotOverfillASlowLink(t *testing.T) {
	if long.Short() {
		t.Skip("its scenario is skipped")
	}
	knownbug.Expect(t, "sound nodes are blamed", func(t *testing.T) {
		s := fleet(8, 1)
		s.link = smallFramesLink
		// Five clusters in six get through, so a fix must hold on sixty. It ends with the first ten that have a failure.
		for i := 0; i < 6 && !t.Failed(); i++ {
			t.Run("ten clusters", func(t *testing.T) {
				for range 10 {
					scenario(t, "three exports", s, requireNoPauseOrBlame)
				}
			})
		}
	})
}

func requireNoPauseOrBlame(t *testing.T, c *cluster) {
	for range 3 {
		if got := c.mustRead(everything(), nil); got.longestPause > 250*time.Millisecond {
			t.Errorf("the client saw a pause of %v", got.longestPause)
		}
		if len(c.suspects()) > 0 {
			t.Errorf("sound nodes are blamed: %v", c.suspects())
		}
	}
}

func TestAnExportHasNoPauseAndHearsOfWrites(t *testing.T) {
	long.Only(t)
	for name, link := range map[string]float64{"large frames": largeFramesLink, "small frames": smallFramesLink} {
		s := fleet(8, 1)
		s.link = link
		scenario(t, name, s, func(t *testing.T, c *cluster) {
			yielded, longest := false, time.Duration(0)
			export := func() {
				for began := time.Now(); time.Since(began) < 6*time.Second; {
					got := c.mustRead(everything(), func(int) { yielded = yielded || c.yields("root-0") })
					longest = max(longest, got.longestPause)
				}
			}
			if export(); link == largeFramesLink && longest > 100*time.Millisecond || yielded { // the test above has the other link's pauses
				t.Errorf("the client saw a pause of %v; the root yielded: %v", longest, yielded)
			}
			for _, node := range c.topology.Nodes {
				if node.Role == topology.Storage {
					c.process(node.Name).network.Foreground().Extend(time.Now().Add(time.Hour))
				}
			}
			if export(); !yielded {
				t.Error("the root never heard of the writes")
			}
		})
	}
}

// The server that runs the task takes no writes. Only the storage nodes see them.
func TestTasksYieldToWritesThatTheirServerNeverSees(t *testing.T) {
	s := fleet(1)
	s.task, s.hasWrites = true, true
	scenario(t, "writes", s, func(t *testing.T, c *cluster) {
		yielded := false
		for range 3 {
			c.mustRead(allRanges(), func(int) { yielded = yielded || c.yields("root-0") })
		}
		if !yielded {
			t.Error("the task never heard of the writes")
		}
	})
}

// So many tasks share the least bound that each merge gets a grant only once it needs the frame.
func TestAStreamThatWaitsForItsGrantIsNotReplaced(t *testing.T) {
	if long.Short() {
		t.Skip("its scenario is skipped")
	}
	knownbug.Expect(t, "spares were opened", func(t *testing.T) {
		s := fleet(1)
		s.task, s.hasWrites = true, true
		scenario(t, "64 tasks", s, func(t *testing.T, c *cluster) {
			c.export(nil)
			c.fabric.change(func() { c.fabric.latency = 10 * time.Millisecond }) // which passes for a queue
			c.export(nil)
			races := c.races()
			var tasks sync.WaitGroup
			for shard := range fleetShards {
				tasks.Go(func() {
					req := everything()
					req.Shards = []int{shard}
					if err := c.readFrom(t.Context(), c.topology.Node("root-0"), req, &reading{}, func() {}); err != nil {
						t.Error(err)
					}
				})
			}
			if tasks.Wait(); c.races() > races || len(c.suspects()) > 0 {
				t.Errorf("%d spares were opened, and %v blamed", c.races()-races, c.suspects())
			}
		})
	})
}

// Each wait for the bound is shorter than a tick, but together they are most of the time.
func TestAStreamThatIsHeldBackIsNotTakenForSlow(t *testing.T) {
	r, s := rand.New(rand.NewPCG(1, 1)), fleet(1)
	s.shape.Shards, s.data, s.task, s.hasWrites = 1, newDataset(1), true, true
	for n := range 4000 {
		s.data.add(heavySeries(r, n, 1, 2<<10), nil)
	}
	scenario(t, "one shard", s, func(t *testing.T, c *cluster) {
		c.export(nil)
		c.fabric.change(func() { c.fabric.latency = 2 * time.Millisecond }) // which passes for a queue
		c.export(nil)
		races := c.races()
		if c.export(nil); c.races() > races {
			t.Errorf("%d spares were opened", c.races()-races)
		}
	})
}

func TestTasksBeginAtDifferentShards(t *testing.T) {
	var first atomic.Pointer[string]
	s := fleet(1)
	s.rootApart = false // otherwise the first replica to work varies, whichever shard is opened first
	s.task, s.work = true, func(node string) time.Duration {
		first.CompareAndSwap(nil, &node)
		return 0
	}
	scenario(t, "16 tasks", s, func(t *testing.T, c *cluster) {
		req, quarters := everything(), map[int]bool{}
		req.Through = keyOf(1000, "")
		c.mustRead(req, nil) // dials the links
		for range 16 {
			first.Store(nil)
			c.mustRead(req, nil)
			quarters[c.topology.Node(*first.Load()).Shard*4/fleetShards] = true
		}
		if len(quarters) < 3 {
			t.Errorf("all begin in the same quarters of the shards: %v", quarters)
		}
	})
}

// Every replica takes longer for its first read than a grant's lease lasts.
func TestColdDisksAreNoStragglers(t *testing.T) {
	for _, hasWrites := range []bool{false, true} {
		s := fleet(1)
		var warm sync.Map
		s.task, s.hasWrites = true, hasWrites
		s.work = func(node string) time.Duration {
			if _, isWarm := warm.LoadOrStore(node, true); isWarm {
				return 0
			}
			return 300 * time.Millisecond
		}
		scenario(t, fmt.Sprint("hasWrites: ", hasWrites), s, func(t *testing.T, c *cluster) {
			took := c.export(nil)
			if t.Logf("took %v", took); c.races() > 0 || len(c.suspects()) > 0 {
				t.Errorf("%d spares were opened, and %v blamed", c.races(), c.suspects())
			}
		})
	}
}
