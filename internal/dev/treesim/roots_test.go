package treesim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// The root cannot tell whether the other nodes are down, or it is cut off from them. Its client asks another root.
func TestARootThatAloneRunsNamesTheMissingShards(t *testing.T) {
	long.Only(t)
	for name, afflict := range map[string]mishap{"killed": kill, "vanished": vanish} {
		for _, tiers := range [][]int{{2}, {8, 2}, {12, 4, 2}} {
			for _, partial := range []bool{false, true} {
				scenario(t, fmt.Sprint(name, "/", tiers, "/partial=", partial), plain(20, 12, tiers...), func(t *testing.T, c *cluster) {
					if err := c.readFrom(t.Context(), c.topology.Node("root-1"), everything(), &reading{}, func() {}); err != nil {
						t.Fatal(err)
					}
					for _, node := range c.topology.Nodes {
						if node.Name != "root-1" {
							t.Cleanup(afflict(c, node.Name))
						}
					}
					req := everything()
					req.AllowPartial = partial
					began, got := time.Now(), &reading{gaps: map[int]series.Cursor{}}
					err := c.readFrom(t.Context(), c.topology.Node("root-1"), req, got, func() {})
					if partial && (err != nil || len(got.gaps) != 12) || !partial && (err == nil || len(fault.From(err).Shards) != 12) {
						t.Errorf("got %v, with the gaps %v", err, got.gaps)
					}
					took := time.Since(began)
					if t.Log(took); took > 2*req.ShardWait {
						t.Errorf("it took %v", took)
					}
				})
			}
		}
	}
}

func TestARootThatReachesOnlyOtherShardsNamesTheDeadOne(t *testing.T) {
	scenario(t, "no leaves", plain(20, 4, 2), func(t *testing.T, c *cluster) {
		c.kill("root-0")
		for _, node := range c.topology.Replicas(0) {
			c.kill(node.Name)
		}
		req := everything()
		req.ShardWait = 2 * time.Second
		err := c.readFrom(t.Context(), c.topology.Node("root-1"), req, &reading{}, func() {})
		if !fault.Is(err, fault.ShardUnavailable) || !slices.Equal(fault.From(err).Shards, []int{0}) {
			t.Errorf("got %v", err)
		}
	})
}

// A leaf's word stands if the query's root is cut off too. Trying every route first would take a wait for each.
func TestAShardThatOnlyAnotherRootReachesIsMissing(t *testing.T) {
	for _, tiers := range [][]int{{2, 2}, {4, 2, 2}} {
		for _, wait := range []time.Duration{0, 2 * time.Second, stream.DefaultShardWait} {
			for _, partial := range []bool{false, true} {
				scenario(t, fmt.Sprint(tiers, "/", wait, "/partial=", partial), plain(20, 4, tiers...), func(t *testing.T, c *cluster) {
					for _, node := range c.topology.Nodes {
						if node.Role != topology.Storage && node.Name != "root-0" {
							t.Cleanup(cutFrom(topology.Storage)(c, node.Name))
						}
					}
					req := everything()
					req.Shards, req.ShardWait, req.AllowPartial = []int{0}, wait, partial
					began, got := time.Now(), &reading{gaps: map[int]series.Cursor{}}
					ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
					defer cancel()
					err := c.readFrom(ctx, c.topology.Node("root-1"), req, got, func() {})
					if took := time.Since(began); took > wait+5*time.Second {
						t.Errorf("it took %v", took)
					}
					if _, named := got.gaps[0]; partial && (err != nil || !named) {
						t.Errorf("got %v, with the gaps %v", err, got.gaps)
					}
					if !partial && (!fault.Is(err, fault.ShardUnavailable) || !slices.Equal(fault.From(err).Shards, []int{0})) {
						t.Errorf("got %v", err)
					}
				})
			}
		}
	}
}

func TestARootThatReachesOnlyAnotherRootReadsThroughIt(t *testing.T) {
	long.Only(t)
	for _, tiers := range [][]int{{2}, {2, 2}, {4, 2, 2}} {
		for _, cutAfter := range []int{0, 2} { // frames
			for _, kind := range []string{"whole", "partial", "keys", "sum"} {
				scenario(t, fmt.Sprint(tiers, "/", cutAfter, "/", kind), plain(2000, 4, tiers...), func(t *testing.T, c *cluster) {
					req := everything()
					switch kind {
					case "partial":
						req.AllowPartial = true
					case "keys":
						req.Content = stream.Keys
					case "sum":
						req = randomAggregate(rand.New(rand.NewPCG(1, 1)), c.data)
					}
					req.ShardWait = 2 * time.Second
					frames, got := 0, &reading{gaps: map[int]series.Cursor{}}
					each := func() {
						if frames++; frames == cutAfter+1 {
							t.Cleanup(cutFrom(topology.Storage, topology.Leaf, topology.Mid)(c, "root-1"))
						}
					}
					each()
					began := time.Now()
					if err := c.readFrom(t.Context(), c.topology.Node("root-1"), req, got, each); err != nil || len(got.gaps) > 0 {
						t.Fatalf("got %v, with the gaps %v", err, got.gaps)
					}
					if took := time.Since(began); took > 20*time.Second { // a wait for each shard in turn takes longer
						t.Errorf("it took %v on the simulated clock", took)
					}
					if err := got.check(c.data.expect(req), true); err != nil {
						t.Errorf("wrong answer: %v", err)
					}
				})
			}
		}
	}
}

func TestARootGoesBackToTheReplicasWhenItsRelayFails(t *testing.T) {
	long.Only(t)
	for name, afflict := range map[string]mishap{"killed": kill, "frozen": freeze} {
		scenario(t, name, plain(2000, 2, 2), func(t *testing.T, c *cluster) {
			req := everything()
			read := func(each func()) time.Duration { return readAllFromRoot1(t, c, each) }
			mend := cutFrom(topology.Storage)(c, "root-1")
			read(func() {})
			if took := read(func() {}); took >= req.ShardWait {
				t.Errorf("the second query took %v on the simulated clock", took)
			}
			mend()
			t.Log(read(sync.OnceFunc(func() { t.Cleanup(afflict(c, "root-0")) })))
		})
	}
}

func TestTheQueryThatFoundARelayOutlivesIt(t *testing.T) {
	long.Only(t)
	for name, afflict := range map[string]mishap{"killed": kill, "frozen": freeze} {
		scenario(t, name, plain(8000, 1, 2), func(t *testing.T, c *cluster) {
			mend := cutFrom(topology.Storage)(c, "root-1")
			readAllFromRoot1(t, c, sync.OnceFunc(func() {
				mend()
				t.Cleanup(afflict(c, "root-0"))
			}))
		})
	}
}

func TestAHealedRootDoesNotWaitForItsFrozenRelay(t *testing.T) {
	scenario(t, "", plain(200, 12, 2), func(t *testing.T, c *cluster) {
		mend := cutFrom(topology.Storage)(c, "root-1")
		readAllFromRoot1(t, c, func() {})
		mend()
		time.Sleep(6 * time.Second) // for the links to come back
		t.Cleanup(freeze(c, "root-0"))
		if took := readAllFromRoot1(t, c, func() {}); took > 3*time.Second {
			t.Errorf("it took %v on the simulated clock", took)
		}
	})
}

func TestARelayThatDeliversNothingIsTriedOnce(t *testing.T) {
	scenario(t, "", plain(20, 1, 2), func(t *testing.T, c *cluster) {
		t.Cleanup(cutFrom(topology.Storage)(c, "root-1"))
		for _, node := range c.topology.Replicas(0) {
			t.Cleanup(hangDisk(c, node.Name)) // it still answers the other root's pings
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		if err := c.readFrom(ctx, c.topology.Node("root-1"), everything(), new(reading), func() {}); !fault.Is(err, fault.ShardUnavailable) {
			t.Errorf("the query ends with %v", err)
		}
	})
}

// readAllFromRoot1 requires the whole answer, and returns how long it took. It calls each for every frame.
func readAllFromRoot1(t *testing.T, c *cluster, each func()) time.Duration {
	t.Helper()
	began, got := time.Now(), new(reading)
	if err := c.readFrom(t.Context(), c.topology.Node("root-1"), everything(), got, each); err != nil {
		t.Fatal(err)
	}
	if err := got.check(c.data.expect(everything()), true); err != nil {
		t.Errorf("wrong answer: %v", err)
	}
	return time.Since(began)
}
