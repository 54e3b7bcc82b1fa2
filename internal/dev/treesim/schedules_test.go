package treesim

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

var (
	schedules = flag.Int("schedules", long.Count(300, 10), "number of fault schedules")
	replay    = flag.Uint64("seed", 0, "run only this schedule, with the nodes' logs")
)

// TestSchedules runs random queries on random trees under random faults. Every
// outcome must be the reference, the reference less the gaps that it names, or an
// explicit error after a right beginning. The last two need a shard without a quorum.
func TestSchedules(t *testing.T) { runSchedules(t, *schedules, randomRequest) }

// A server that stands in for others holds all their groups, each with its key. With less
// than this it may refuse PromQL over large keys, and the schedule must then pass with this much.
const roomForLargeKeys = 30 << 20

type requestMaker func(*rand.Rand, *dataset) stream.Query

var nodeMishaps = []mishap{kill, drain, freeze, deafen, mute, cutOff, vanish, slowBy(10), slowBy(50), corrupt}

// runSchedules draws the faults from mishaps, or with none from those that strike a whole node.
func runSchedules(t *testing.T, count int, newRequest requestMaker, mishaps ...mishap) {
	if mishaps == nil {
		mishaps = nodeMishaps
	}
	eachSeed(t, count, func(t *testing.T, seed uint64) (outcome string) {
		synctest.Test(t, func(t *testing.T) { outcome = runSchedule(t, seed, newRequest, mishaps, 0) })
		if outcome == "refused" {
			synctest.Test(t, func(t *testing.T) { outcome += ", then " + runSchedule(t, seed, newRequest, mishaps, roomForLargeKeys) })
		}
		return outcome
	})
}

// eachSeed runs so many schedules, and logs how often each outcome came.
func eachSeed(t *testing.T, count int, run func(t *testing.T, seed uint64) (outcome string)) {
	var mu sync.Mutex
	outcomes := map[string]int{}
	t.Cleanup(func() { t.Log(outcomes) })
	for seed := uint64(1); seed <= max(uint64(count), *replay); seed++ {
		if *replay != 0 && seed != *replay {
			continue
		}
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			outcome := run(t, seed)
			mu.Lock()
			defer mu.Unlock()
			outcomes[outcome]++
		})
	}
}

func runSchedule(t *testing.T, seed uint64, newRequest requestMaker, mishaps []mishap, leastLedger int64) (outcome string) {
	r := rand.New(rand.NewPCG(seed, 1))
	s := randomSetup(r, seed).withRandomMachines()
	req := newRequest(r, s.data)
	s.ledger = max(s.ledger, leastLedger)
	overridden := int(seed/2) % s.shape.Shards
	if seed%2 == 0 {
		s.data.overridden = map[int]int64{overridden: series.MaxTime}
	}
	if seed%3 > 0 {
		s.data.knows = allAlike
	}
	c := startCluster(t, s)
	harsh := r.IntN(3) == 0
	if harsh {
		req.AllowPartial, req.ShardWait = r.IntN(3) > 0 && req.PromQL == "", time.Duration(r.IntN(3000))*time.Millisecond
	}

	t.Logf("%+v, %d series, harsh %v, step %d %s, content %d, after %.60s %d", c.shape, len(c.data.saved), harsh, req.Step, req.Agg, req.Content, req.After.Key, req.After.Time)
	t.Logf("%d machines at %v, task %v with %d children, hasWrites %v", c.machines, c.link, c.task, c.children, c.hasWrites)
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	var faults sync.WaitGroup
	for range r.IntN(4) {
		own := rand.New(rand.NewPCG(r.Uint64(), 2))
		faults.Go(func() { c.torment(ctx, own, mishaps, harsh) })
	}
	got, err := c.read(ctx, req, randomReader(r))
	cancel()
	faults.Wait()

	if wrong := got.check(c.data.expect(req), err == nil); wrong != nil {
		t.Errorf("wrong answer: %v (the query ended with %v)", wrong, err)
	}
	refused := fault.Is(err, fault.MemoryBudget) && req.PromQL != "" && s.heavy > 0 && s.ledger < roomForLargeKeys
	if err != nil && !refused && (!harsh || !fault.Is(err, fault.ShardUnavailable)) {
		t.Errorf("the query failed: %v", err)
	}
	if named := got.overrides.All().Shards; seed%2 == 1 && named != nil ||
		seed%2 == 0 && err == nil && len(got.gaps) == 0 && !slices.Equal(named, []int{overridden}) {
		t.Errorf("the result names overrides of shards %v, and the shards have %v", named, s.data.overridden)
	}
	if len(got.gaps) > 0 && !req.AllowPartial {
		t.Errorf("gaps %v that nobody allowed", got.gaps)
	}
	time.Sleep(11 * time.Second) // a lease
	c.requireIdle()
	if refused {
		return "refused"
	}
	return outcomeOf(got, err)
}

// randomReader may be slow, and stalls once.
func randomReader(r *rand.Rand) func(frames int) {
	stallAt, stall, dawdle := r.IntN(40), time.Duration(r.IntN(30))*time.Second, time.Duration(r.IntN(3)*r.IntN(20))*time.Millisecond
	return func(frames int) {
		if time.Sleep(dawdle); frames == stallAt {
			time.Sleep(stall)
		}
	}
}

func outcomeOf(got *reading, err error) string {
	switch {
	case err != nil:
		return "error"
	case len(got.gaps) > 0:
		return "partial"
	default:
		return "complete"
	}
}

func randomSetup(r *rand.Rand, seed uint64) setup {
	shape := topology.Shape{Shards: 1 + r.IntN(6)}
	for range r.IntN(4) {
		shape.Tiers = append(shape.Tiers, 1+r.IntN(4))
	}
	shape.Tiers = append(shape.Tiers, 1+r.IntN(2))
	return setup{
		shape: shape, data: randomDataset(r, shape.Shards), seed: seed, oddCuts: r.IntN(4) == 0,
		latency: time.Duration(50+r.IntN(5000)) * time.Microsecond, rate: float64(1+r.IntN(8)) * 1e6,
		// The smallest leaves nothing for windows to grow into.
		ledger: []int64{12 << 20, 30 << 20, 1 << 30}[r.IntN(3)],
	}
}

// withRandomMachines spreads half of all setups over machines, most of them for a task with more than a few frames.
func (s setup) withRandomMachines() setup {
	r := rand.New(rand.NewPCG(s.seed, 3))
	if r.IntN(2) == 0 {
		return s
	}
	s.machines, s.link, s.hasWrites = 1+r.IntN(6), float64(r.IntN(4))*5e6, r.IntN(2) == 0
	s.task, s.children = r.IntN(4) > 0, r.IntN(9)
	s.heavy = 200 * r.IntN(3)
	for n := range s.heavy {
		victim := r.IntN(40) // few replicas lack anything
		s.data.add(heavySeries(r, 1000+n, s.shape.Shards, 8<<10), func(int) int { return victim })
	}
	return s
}

func randomRequest(r *rand.Rand, d *dataset) stream.Query {
	req := everything()
	if r.IntN(3) == 0 {
		req.Selectors = []selector.Selector{{{Name: "odd", Value: "1"}}}
	}
	switch r.IntN(8) {
	case 0:
		req.Content = stream.Keys
	case 1:
		req.Start, req.End = 0, 2*chunk.Window
		req.Step, req.Agg = 20000+r.Int64N(500000), []stream.Agg{"", "sum", "count"}[r.IntN(3)]
	case 2:
		req.Start = r.Int64N(chunk.Window)
		req.End = req.Start + r.Int64N(chunk.Window)
	}
	if n := len(d.saved); n > 0 && r.IntN(4) == 0 {
		s := d.saved[r.IntN(n)/2]
		req.After = series.Cursor{Key: s.key, Time: s.Times[r.IntN(s.Len())]}
		req.Through = d.saved[n-1-r.IntN(n)/2].key
	}
	return req
}

// expendable returns the nodes of a machine that torment may afflict at once.
func (c *cluster) expendable(machine string, harsh bool) (names []string) {
	for _, node := range c.growth.last.Nodes {
		isSpared := node.Role == topology.Root || node.Role == topology.Storage && !harsh && node.Replica != (int(c.seed)+node.Shard)%3
		if node.Host() == machine && !isSpared {
			names = append(names, node.Name)
		}
	}
	return names
}

// torment afflicts one node or machine after another. Unless it is harsh, it keeps
// to one replica of each shard, spares the roots all but death, and ends within the shard wait.
func (c *cluster) torment(ctx context.Context, r *rand.Rand, mishaps []mishap, harsh bool) {
	pause := func(longest time.Duration) bool {
		select {
		case <-time.After(time.Duration(r.Int64N(int64(longest)))):
			return true
		case <-ctx.Done():
			return false
		}
	}
	for i := 0; i < 8 && pause(150*time.Millisecond); i++ {
		node, afflict := c.growth.last.Nodes[r.IntN(len(c.topology.Nodes))], mishaps[r.IntN(len(mishaps))]
		victims, longest := []string{node.Name}, []time.Duration{50 * time.Millisecond, 400 * time.Millisecond, 5 * time.Second}[r.IntN(3)]
		switch replicas := c.growth.last.Replicas(node.Shard); {
		case node.Role == topology.Root:
			afflict = kill
		case node.Role == topology.Storage && harsh:
			victims, longest = append(victims, replicas[(node.Replica+1)%3].Name), 4*longest
		case node.Role == topology.Storage:
			victims[0] = replicas[(int(c.seed)+node.Shard)%3].Name
		}
		if c.machines > 1 && node.Role != topology.Root && r.IntN(2) == 0 {
			victims = c.expendable(node.Host(), harsh)
		}
		var ends []func()
		for _, name := range victims {
			ends = append(ends, afflict(c, name))
		}
		pause(longest)
		for _, end := range ends {
			end()
		}
	}
}
