package treesim

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const gigabit = 1e9 / 8

// fleet is 64 shards with 32 MiB of series, on 4 machines with links of 1 Gbit/s.
func fleet(tiers ...int) setup {
	data := *fleetData()
	return setup{
		shape: topology.Shape{Shards: fleetShards, Tiers: tiers}, data: &data, seed: 1, ledger: 1 << 30,
		latency: 200 * time.Microsecond, rate: 10 * gigabit, machines: 4, link: gigabit, rootApart: true,
	}
}

const fleetShards = 64

var fleetData = sync.OnceValue(func() *dataset {
	r, d := rand.New(rand.NewPCG(1, 1)), newDataset(fleetShards)
	for n := range 16 << 10 {
		d.add(heavySeries(r, n, fleetShards, 2<<10), nil)
	}
	return d
})

// inBothLayouts runs a scenario with the root apart, and with replicas on the root's own host, which it prefers.
func inBothLayouts(t *testing.T, name string, s setup, run func(*testing.T, *cluster)) {
	for layout, rootApart := range map[string]bool{"root apart": true, "root beside replicas": false} {
		data := *s.data
		s.data, s.rootApart = &data, rootApart
		scenario(t, name+"/"+layout, s, run)
	}
}

// doomed returns the nodes of one role on the machine that these tests lose.
func (c *cluster) doomed(role topology.Role) (names []string) {
	for _, node := range c.topology.Nodes {
		if node.Role == role && node.Host() == "machine-1" {
			names = append(names, node.Name)
		}
	}
	return names
}

func (c *cluster) afflict(how mishap, names []string) (end func()) {
	var ends []func()
	for _, name := range names {
		ends = append(ends, how(c, name))
	}
	end = sync.OnceFunc(func() {
		for _, end := range ends {
			end()
		}
	})
	c.t.Cleanup(end)
	return end
}

// allRanges is the whole result as one range. Each shard's part is so small that it would otherwise pass for a small query.
func allRanges() stream.Query {
	req := everything()
	req.Through = keyOf(999_999, "~")
	return req
}

// export returns how long the whole result takes. It calls midway after a few frames.
func (c *cluster) export(midway func()) time.Duration {
	c.t.Helper()
	began := time.Now()
	c.mustRead(allRanges(), func(frames int) {
		if frames == 10 && midway != nil {
			midway()
		}
	})
	return time.Since(began)
}

// Each loss takes a quarter of a merge's inputs, which would otherwise hold it up one after another.
func TestALostMachineCostsOneTimeout(t *testing.T) {
	long.Only(t)
	for name, test := range map[string]struct {
		tiers []int
		role  topology.Role
		task  bool
		edits bool
	}{
		"replicas":           {[]int{1}, topology.Storage, false, false},
		"replicas of a task": {[]int{1}, topology.Storage, true, false},
		"replicas that lag":  {[]int{1}, topology.Storage, true, true},
		"subtrees":           {[]int{64, 1}, topology.Leaf, false, false},
		"subtrees of a task": {[]int{64, 1}, topology.Leaf, true, false},
	} {
		for how, afflict := range map[string]mishap{"frozen": freeze, "killed": kill} {
			s := fleet(test.tiers...)
			limit := map[string]time.Duration{"frozen": 400 * time.Millisecond, "killed": 100 * time.Millisecond}[how]
			s.task, s.latency = test.task, 2*time.Millisecond
			if test.edits {
				s.data.lagging = map[int]int{}
				for shard := range fleetShards {
					s.data.lagging[shard] = shard % 3
				}
			}
			inBothLayouts(t, name+"/"+how, s, func(t *testing.T, c *cluster) {
				c.export(nil)
				healthy := c.export(nil)
				cost := c.export(func() { c.afflict(afflict, c.doomed(test.role)) }) - healthy
				if t.Logf("healthy %v, and %v more", healthy, cost); cost > limit {
					t.Errorf("the loss has cost %v", cost)
				}
			})
		}
	}
}

// Each leaf skips a shard. Some are then lost while the root still has their gaps in the frames at hand.
func TestASubtreeThatMovesReportsItsGapOnce(t *testing.T) {
	s := fleet(16, 1)
	s.task, s.link = true, gigabit/4
	inBothLayouts(t, "killed", s, func(t *testing.T, c *cluster) {
		req := allRanges()
		req.AllowPartial, req.ShardWait = true, 0
		for shard := 0; shard < fleetShards; shard += 4 {
			killTwo(c, shard)
		}
		got := c.mustRead(req, func(frames int) {
			if frames == 1 {
				c.afflict(kill, c.doomed(topology.Leaf))
			}
		})
		if len(got.gaps) != fleetShards/4 {
			t.Errorf("the gaps are %v", got.gaps)
		}
	})
}

func TestALostMachineIsAvoidedUntilItAnswers(t *testing.T) {
	for name, midway := range map[string]bool{"midway": true, "before the first link": false} {
		s := fleet(1)
		s.task = true
		inBothLayouts(t, name, s, func(t *testing.T, c *cluster) {
			var back func()
			lose := func() { back = c.afflict(freeze, c.doomed(topology.Storage)) }
			if !midway {
				lose()
				lose = nil
			}
			c.export(lose)
			time.Sleep(time.Second)
			found, races := c.suspects(), c.races()
			// The machine has 48 replicas, a third of them read for data and a third as witnesses. Midway its witnesses
			// have sent all their blocks, and are not missed. A root beside replicas reads less data from it.
			least := 32
			if midway {
				least = map[bool]int{true: 12, false: 1}[c.rootApart]
			}
			isSound := func(name string) bool { return !slices.Contains(c.doomed(topology.Storage), name) }
			if len(found) < least || slices.ContainsFunc(found, isSound) {
				t.Errorf("the suspects are %v, want at least %d, and only of the lost machine", found, least)
			}
			if time.Sleep(10 * time.Minute); !slices.Equal(c.suspects(), found) {
				t.Errorf("of the silent nodes %v, some are forgotten: %v are left", found, c.suspects())
			}
			// Midway, a node that had sent all of its part was not missed, and is met now for the first time.
			c.export(nil)
			time.Sleep(time.Second)
			if met, unknown := int(c.races()-races), len(c.suspects())-len(found); met > 0 && !midway || met > unknown {
				t.Errorf("a later task has met %d silent nodes again", met)
			}
			back()
			time.Sleep(time.Minute)
			if left := c.suspects(); len(left) > 0 {
				t.Errorf("%v are avoided although they answer", left)
			}
		})
	}
}

// Late answers may all be on their way. A roll call that took them for lost would add the moves to the overload.
func TestOverloadIsNoLostMachine(t *testing.T) {
	const lastFew = 8 // which are too far apart to be told from lost ones
	for name, lateBy := range map[string]func(i int) time.Duration{
		"all are late": func(int) time.Duration { return 600 * time.Millisecond },
		"the answers trickle": func(i int) time.Duration {
			if i%16 > 6 {
				return 0
			}
			later := float64(1+i*37%193) / 194 // the share that answers after this one, which halves in each 80 ms
			return time.Duration(170-80*math.Log2(later)) * time.Millisecond
		},
	} {
		s := fleet(1)
		s.task = true
		scenario(t, name, s, func(t *testing.T, c *cluster) {
			c.export(func() {
				for i, node := range c.topology.Nodes[1:] {
					time.AfterFunc(lateBy(i), mute(c, node.Name))
				}
			})
			stats := c.process("root-0").engine.Stats()
			if t.Logf("%+v", stats); stats.Switches > stats.Races+lastFew {
				t.Errorf("late nodes were blamed: %+v", stats)
			}
		})
	}
}

// A move is only for speed, so it must not take the memory with which the run can always advance.
func TestAMachineIsLostUnderAFullServer(t *testing.T) {
	for name, s := range map[string]setup{"replicas": fleet(1), "subtrees": fleet(64, 1)} {
		s.task, s.ledger = true, 64<<20
		inBothLayouts(t, name, s, func(t *testing.T, c *cluster) {
			role, ledger := topology.Storage, c.process("root-0").ledger
			if c.topology.Height() > 1 {
				role = topology.Leaf
			}
			others := flow.NewAccount(ledger.Empty(flow.Large))
			defer others.Close()
			took := c.export(func() {
				for bytes := 64 << 20; bytes > 0; bytes /= 2 {
					_ = others.Require(bytes) // together, all that is left
				}
				others.Return(128 << 10)
				c.afflict(freeze, c.doomed(role))
			})
			if t.Logf("took %v", took); took > 2*time.Second {
				t.Errorf("the export took %v", took)
			}
		})
	}
}
