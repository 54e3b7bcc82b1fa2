package treesim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query"
)

var scale = flag.Bool("scale", false, "simulate fleets of 2,400 and 24,000 storage nodes, which takes minutes and 10 GB")

// TestScale reports what a fleet costs each tier. The figures are in journal/a-fleet-ten-times-as-large.md.
func TestScale(t *testing.T) {
	shapes := []topology.Shape{{Shards: 16, Tiers: []int{8, 4, 2, 1}}}
	if *scale {
		shapes = []topology.Shape{
			{Shards: 800, Tiers: []int{400, 40, 1}},
			{Shards: 8000, Tiers: []int{4000, 400, 1}},
			{Shards: 8000, Tiers: []int{4000, 400, 20, 1}},
		}
	}
	for _, shape := range shapes {
		t.Run(fmt.Sprint(shape.Shards, shape.Tiers), func(t *testing.T) {
			reportTopology(t, shape)
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, setup{shape: shape, data: longSeries(shape.Shards), latency: time.Millisecond, rate: 200e6, ledger: 1 << 30})
				c.reportStalledReader()
				c.reportLostMachine()
			})
		})
	}
}

// longSeries gives each shard more than its least window holds, so that all streams stay open.
func longSeries(shards int) *dataset {
	r, d := rand.New(rand.NewPCG(1, 1)), newDataset(shards)
	for i := range 24 * shards {
		d.add(stored{keyOf(i, strings.Repeat("x", 2000)), i % shards, randomSamples(r, 1)}, nil)
	}
	return d
}

func reportTopology(t *testing.T, shape topology.Shape) {
	fleet := topology.New(shape)
	for i, node := range fleet.Nodes {
		node.Address, node.Memory = fmt.Sprintf("host-%05d.example:9400", i), 2<<30
		if node.Role == topology.Storage {
			node.DataDir = "/var/lib/sluice/" + node.Name
		}
	}
	text, err := fleet.Format()
	if err != nil {
		t.Fatal(err)
	}
	before, began := liveHeap(), time.Now()
	parsed, err := topology.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	took := time.Since(began)
	t.Logf("topology: %d KiB, parsed in %v, %d KiB of heap", len(text)>>10, took, (liveHeap()-before)>>10)
	runtime.KeepAlive([]any{parsed, text})
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// reportStalledReader opens a query on every shard, reads one frame, and cancels it later.
func (c *cluster) reportStalledReader() {
	t, root := c.t, c.process("root-0")
	began := time.Now()
	result, err := root.engine.Open(t.Context(), everything(), query.Client{})
	if err != nil {
		t.Fatal(err)
	}
	frame, err := result.Next(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	result.Done(frame)
	t.Logf("first frame, with every link to dial: %v", time.Since(began))

	time.Sleep(time.Second)
	links := map[string]int64{}
	c.fabric.change(func() {
		for p := range c.fabric.pipes {
			links[p.from]++
		}
	})
	t.Logf("most connections: %s", c.mostByTier(func(p *process) int64 { return links[p.node.Name] }))
	t.Logf("most KiB reserved: %s", c.mostByTier(func(p *process) int64 { return p.ledger.Reserved() >> 10 }))
	t.Logf("messages a second for a stalled reader: %d", c.messageRate())

	result.Close()
	time.Sleep(time.Second)
	c.requireIdle()
	time.Sleep(10 * time.Second) // for leases to end
	if rate := c.messageRate(); rate > 0 {
		t.Errorf("an idle fleet sends %d messages a second", rate)
	}
}

// reportLostMachine cuts off the first query server of each tier below the root, and one
// storage node in 40, at once and in mid-export.
func (c *cluster) reportLostMachine() {
	var lost []string
	for tier := 1; tier < c.topology.Height(); tier++ {
		lost = append(lost, c.topology.Tier(tier)[0].Name)
	}
	for shard := 0; shard < c.topology.Shards; shard += 13 {
		lost = append(lost, c.topology.Replicas(shard)[0].Name)
	}
	got := c.mustRead(everything(), func(frames int) {
		if frames == 2 {
			c.fabric.change(func() {
				for _, name := range lost {
					c.fabric.deaf[name], c.fabric.mute[name] = 1, 1
				}
			})
		}
	})
	c.t.Logf("longest pause after losing %d nodes: %v", len(lost), got.longestPause)
	c.fabric.change(func() { clear(c.fabric.deaf); clear(c.fabric.mute) })
}

// mostByTier lists the greatest figure of each tier, from storage up.
func (c *cluster) mostByTier(figure func(*process) int64) string {
	most := make([]int64, c.topology.Height()+1)
	for _, p := range c.running {
		most[p.node.Tier] = max(most[p.node.Tier], figure(p))
	}
	return fmt.Sprint(most)
}

func (c *cluster) messageRate() int64 {
	const seconds = 8
	before := c.fabric.writes.Load()
	time.Sleep(seconds * time.Second)
	return (c.fabric.writes.Load() - before + seconds - 1) / seconds
}
