package treesim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query"
)

// A growth splits a simulated cluster's shards. Each three of its spares become a new one.
type growth struct {
	// last is the topology once all spares are used.
	last *topology.Topology
	// recorded is the map's count of shards.
	recorded atomic.Int64

	mu sync.Mutex
	// held has the residue of each storage node that has one yet.
	held map[string]series.Residue
}

func newGrowth(first *topology.Topology) *growth {
	g := &growth{last: grown(first, first.Shards+len(first.Spares())/topology.Replicas), held: map[string]series.Residue{}}
	for shard := range first.Shards {
		replicas := first.Replicas(shard)
		g.give(first.Placement().Residue(shard), replicas[:]...)
	}
	g.recorded.Store(int64(first.Shards))
	return g
}

func grown(t *topology.Topology, shards int) *topology.Topology {
	l := topology.Layout{Shards: shards}.Clone()
	for shard, spares := t.FirstShards(), t.File().Spares(); shard < shards; shard, spares = shard+1, spares[topology.Replicas:] {
		l.Seats[shard] = [...]string{spares[0].Name, spares[1].Name, spares[2].Name}
	}
	return t.With(l)
}

func (g *growth) give(r series.Residue, nodes ...*topology.Node) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, node := range nodes {
		if g.held[node.Name].Modulus < r.Modulus {
			g.held[node.Name] = r
		}
	}
}

// cut splits the next shard. One of its replicas, the map and the new shard each follow after up to lag.
func (g *growth) cut(r *rand.Rand, lag time.Duration) {
	before := g.last.AsOf(int(g.recorded.Load())).Placement()
	kept, moved := before.Residue(before.NextParent()).Halves()
	parent, child, laggard := g.last.Replicas(kept.Remainder), g.last.Replicas(moved.Remainder), r.IntN(topology.Replicas)
	delay := func() time.Duration { return time.Duration(r.Int64N(int64(lag) + 1)) }
	g.give(kept, parent[(laggard+1)%3], parent[(laggard+2)%3])
	time.AfterFunc(delay(), func() { g.give(kept, parent[laggard]) })
	time.Sleep(delay())
	g.recorded.Add(1)
	time.Sleep(delay())
	g.give(moved, child[:]...)
}

// tell gives a node the map.
func (g *growth) tell(holder *topology.Holder) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if count := int(g.recorded.Load()); count > holder.Snapshot().Shards {
		_ = holder.Replace(grown(g.last, count))
	}
}

func (g *growth) answerDoubts(ctx context.Context, holder *topology.Holder, roundTrip time.Duration) {
	for ctx.Err() == nil {
		select {
		case <-holder.Ahead():
			time.Sleep(roundTrip)
			g.tell(holder)
		case <-ctx.Done():
		}
	}
}

// check returns what a node holds, and refuses a request for anything else.
func (g *growth) check(node *topology.Node, req stream.Request) (series.Residue, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	held, ok := g.held[node.Name]
	if !ok {
		return held, fault.New(fault.Unavailable, "its shard has not begun")
	}
	return held, g.last.CheckModulus(req.Modulus, held)
}

// guard has a node check its scans when they open, and at each record.
func (g *growth) guard(node *topology.Node, open func(series.Residue, stream.Request, selector.Filter) (stream.Source, error),
) func(context.Context, stream.Scan, selector.Filter) (stream.Source, error) {
	return func(_ context.Context, req stream.Scan, filter selector.Filter) (stream.Source, error) {
		held, err := g.check(node, req.Request)
		if err != nil {
			return nil, err
		}
		source, err := open(held, req.Request, filter)
		return guardedScan{source, func() error { _, err := g.check(node, req.Request); return err }}, err
	}
}

type guardedScan struct {
	stream.Source
	check func() error
}

func (s guardedScan) Next() (stream.Record, error) {
	if err := s.check(); err != nil {
		return nil, err
	}
	return s.Source.Next()
}

// hash agrees with the shard that a dataset has chosen for a series.
func (g *growth) hash(key series.Key, shard int) uint64 {
	return uint64(shard) + uint64(g.last.FirstShards())*(xxhash.Sum64(key)>>32)
}

func (g *growth) within(r series.Residue, held []stored) []stored {
	if r.Modulus == g.last.FirstShards() {
		return held
	}
	return slices.DeleteFunc(slices.Clone(held), func(s stored) bool { return !r.Holds(g.hash(s.key, s.shard)) })
}

// grow makes so many cuts. Of each, only some nodes hear unasked.
func (c *cluster) grow(ctx context.Context, r *rand.Rand, cuts int) {
	for range cuts {
		timing.Sleep(ctx, time.Duration(r.IntN(60))*time.Millisecond)
		c.growth.cut(r, []time.Duration{0, 20 * time.Millisecond, 700 * time.Millisecond}[r.IntN(3)])
		for _, node := range c.topology.Nodes {
			if p := c.process(node.Name); r.IntN(3) == 0 && p != nil {
				c.growth.tell(p.holder)
			}
		}
	}
}

// TestGrowthSchedules is TestSchedules on a cluster whose shards are split before and during the query.
func TestGrowthSchedules(t *testing.T) {
	eachSeed(t, *schedules/2, func(t *testing.T, seed uint64) (outcome string) {
		synctest.Test(t, func(t *testing.T) { outcome = runGrowthSchedule(t, seed) })
		return outcome
	})
}

func runGrowthSchedule(t *testing.T, seed uint64) (outcome string) {
	r := rand.New(rand.NewPCG(seed, 4))
	s, cuts := randomSetup(r, seed).withRandomMachines(), 1+r.IntN(6)
	s.shape.Spares, s.ledger, s.data.knows = topology.Replicas*cuts, max(s.ledger, roomForLargeKeys), allAlike
	req := []requestMaker{randomRequest, randomRequest, randomAggregate}[r.IntN(3)](r, s.data)
	harsh := r.IntN(3) == 0
	if harsh {
		req.AllowPartial, req.ShardWait = r.IntN(3) > 0 && req.PromQL == "", time.Duration(r.IntN(3000))*time.Millisecond
	}
	c := startCluster(t, s)
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	cutsBefore := r.IntN(cuts + 1)
	c.grow(ctx, r, cutsBefore)
	req.ShardCount = s.shape.Shards + r.IntN(cutsBefore+1)
	t.Logf("%+v, %d series, %d cuts before, counted as %d shards, harsh %v", c.shape, len(c.data.saved), cutsBefore, req.ShardCount, harsh)

	var others sync.WaitGroup
	others.Go(func() { c.grow(ctx, rand.New(rand.NewPCG(seed, 5)), cuts-cutsBefore) })
	for i := range r.Uint64N(3) {
		others.Go(func() { c.torment(ctx, rand.New(rand.NewPCG(seed, 6+i)), nodeMishaps, harsh) })
	}
	got, err := c.read(ctx, req, randomReader(r))
	cutsDuring := int(c.growth.recorded.Load()) - s.shape.Shards - cutsBefore
	cancel()
	others.Wait()

	want, counted := c.data.expect(req), c.growth.last.AsOf(req.ShardCount).Placement()
	for i := 0; i < len(want) && len(got.gaps) > 0; i++ {
		want[i].shard = counted.ShardOfHash(c.growth.hash(want[i].Key, want[i].shard))
	}
	if wrong := got.check(want, err == nil); wrong != nil {
		t.Errorf("wrong answer: %v (the query ended with %v)", wrong, err)
	}
	if err != nil && (!harsh || !fault.Is(err, fault.ShardUnavailable)) || len(got.gaps) > 0 && !req.AllowPartial {
		t.Errorf("the query failed: %v, with the gaps %v", err, got.gaps)
	}
	time.Sleep(11 * time.Second) // a lease
	c.requireIdle()
	return fmt.Sprintf("%s (cut meanwhile: %v)", outcomeOf(got, err), cutsDuring > 0)
}

// growing returns a setup of two shards under one leaf, which has spares for so many cuts.
func growing(cuts int) setup {
	s := plain(200, 2, 1, 1)
	s.shape.Spares = topology.Replicas * cuts
	return s
}

// tally returns the tallies of the first shards. Nobody has told the root or the leaf of any others.
func (c *cluster) tally() (tallies []stream.Tally) {
	req := everything()
	req.Tally, req.ShardCount = new(stream.Bounds), c.shape.Shards
	result, err := c.process("root-0").engine.Open(c.t.Context(), req, query.Client{})
	if err != nil {
		c.t.Fatal(err)
	}
	defer result.Close()
	for {
		frame, err := result.Next(c.t.Context())
		if errors.Is(err, io.EOF) {
			return tallies
		} else if err != nil {
			c.t.Fatal(err)
		}
		for record, err := range stream.All(frame.Bytes) {
			if err != nil {
				c.t.Fatal(err)
			}
			tallies = append(tallies, record.Tallied().Tally)
		}
		result.Done(frame)
	}
}

func TestASplitChangesNoTally(t *testing.T) {
	scenario(t, "from 2 shards to 7", growing(5), func(t *testing.T, c *cluster) {
		before := c.tally()
		for range 5 {
			c.growth.cut(rand.New(rand.NewPCG(1, 1)), 0)
			if now := c.tally(); !slices.Equal(now, before) || before[0].Samples == 0 {
				t.Fatalf("the tallies were %v, and are %v", before, now)
			}
		}
		if suspects := c.process("leaf-0").engine.Suspects(); len(suspects) > 0 {
			t.Errorf("the leaf routes around %v", suspects)
		}
	})
}

func TestANewShardThatIsDownIsNamedByTheCountOfTheQuery(t *testing.T) {
	scenario(t, "shard 2 of 3", growing(1), func(t *testing.T, c *cluster) {
		c.growth.cut(rand.New(rand.NewPCG(1, 1)), 0)
		c.kill("spare-0")
		c.kill("spare-1")
		for count, want := range map[int]int{2: 0, 3: 2} {
			req := everything()
			req.ShardCount = count
			if _, err := c.read(t.Context(), req, nil); err == nil || !slices.Equal(fault.From(err).Shards, []int{want}) {
				t.Errorf("of %d shards, another than %d is missed: %#v", count, want, err)
			}
		}
	})
}

func TestAReplicaThatHasMissedASplitIsNotRead(t *testing.T) {
	for laggard := range topology.Replicas {
		scenario(t, fmt.Sprint("replica ", laggard), growing(1), func(t *testing.T, c *cluster) {
			before, name := c.tally(), c.topology.Replicas(0)[laggard].Name
			whole := c.growth.held[name]
			c.growth.cut(rand.New(rand.NewPCG(1, 1)), 0)
			synctest.Wait()
			c.growth.held[name] = whole
			if now := c.tally(); !slices.Equal(now, before) {
				t.Errorf("the tallies were %v, and are %v", before, now)
			}
		})
	}
}
