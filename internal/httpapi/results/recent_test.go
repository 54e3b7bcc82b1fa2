package results

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/query"
)

const minute = hour / 60

// newLiveCluster returns one whose queries are costly, and whose versions tell minutes apart.
func newLiveCluster(r *rand.Rand) (*cluster, *Cache) {
	c, cache := newCluster(r)
	for key := range c.series {
		clear(c.series[key])
	}
	c.changed, c.cost, c.versionUnit = nil, time.Second, minute
	c.live(90*time.Minute, 0)
	return c, cache
}

// live lets time go by. Each series gets a sample every minute, which arrives so late.
func (c *cluster) live(length, lateness time.Duration) {
	for range length / time.Minute {
		time.Sleep(time.Minute)
		t := time.Now().Add(-lateness).UnixMilli()
		for _, key := range slices.Sorted(maps.Keys(c.series)) {
			c.series[key][t] = float64(c.IntN(1000))
		}
		c.changed = append(c.changed, t)
	}
}

func lastHour(expression string) stream.Query {
	end := time.Now().UnixMilli() / minute * minute
	return stream.Query{PromQL: expression, Step: minute, Request: stream.Request{Start: end - hour, End: end}}
}

// right computes an answer without a cache.
func (c *cluster) right(ctx context.Context, req stream.Query) string {
	plan := must(promql.Compile(req, selector.Unlimited()))
	raw := func(req stream.Request) stream.Source { return new(c.pieces(stream.Query{Request: req})) }
	return must(describe(backend.Records(ctx, &frames{Source: plan.OpenAlone(ctx, req.Request, raw)}), plan))
}

func ask(ctx context.Context, cache *Cache, req stream.Query, scope selector.Scope) string {
	who := query.Client{Plan: must(compile(&req)), Scope: scope}
	req.Selectors = who.Plan.Selectors()
	result := must(cache.Open(ctx, req, who, compile))
	defer result.Close()
	return must(describe(result.Records(), who.Plan))
}

func TestModelOfRecentSteps(t *testing.T) {
	t.Parallel()
	for seed, expression := range []string{"a", "sum(rate(a[5m]))", "topk(1, b)", "a - b offset 10m", "a > 900", "max_over_time(sum(a)[9m:2m])", "a - a @ end()"} {
		t.Run(expression, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, cache := newLiveCluster(rand.New(rand.NewPCG(uint64(seed), 1)))
				for i := range 200 {
					samples, _ := c.sample()
					late := time.Now().UnixMilli() - c.Int64N(70*minute)
					write := func() { samples[late], c.changed = 1000+c.Float64(), append(c.changed, late) }
					switch c.IntN(30) {
					case 0:
						write()
					case 1, 2:
						c.afterCheck = write
					}
					c.live(time.Duration(c.IntN(4))*time.Minute, 0)
					req := lastHour(expression)
					if want, isRaced := c.right(t.Context(), req), c.afterCheck != nil; ask(t.Context(), cache, req, selector.Unlimited()) != want && !isRaced {
						t.Fatalf("WRONG ANSWER to query %d", i)
					}
					c.afterCheck = nil
				}
				if hits := testutil.ToFloat64(cache.lookups.WithLabelValues("hit")); hits < 50 != knowsItsRange.MatchString(expression) || cache.ledger.Reserved() > 0 {
					t.Errorf("%v queries were remembered, and %d bytes are reserved", hits, cache.ledger.Reserved())
				}
			})
		})
	}
}

func TestTheLastHourComputesOnlyItsLastMinutes(t *testing.T) {
	for lateness, most := range map[time.Duration]int64{0: 7, 6 * time.Minute: 18} {
		synctest.Test(t, func(t *testing.T) {
			c, cache := newLiveCluster(rand.New(rand.NewPCG(1, 0)))
			var minutes []int64
			for range 100 {
				c.live(time.Minute, lateness)
				req := lastHour("sum(a)")
				ask(t.Context(), cache, req, selector.Unlimited())
				minutes = append(minutes, (req.End-c.computedFrom)/minute)
			}
			if slices.Sort(minutes); minutes[75] > most || lateness == 0 && minutes[97] > most {
				t.Errorf("with samples that come %v late, it computed so many minutes: %v", lateness, minutes)
			}
		})
	}
}

func TestAQueryThatCannotGainIsSeldomChecked(t *testing.T) {
	for name, change := range map[string]func(*cluster){
		"it is quick":             func(c *cluster) { c.cost = minCost / 2 },
		"a check costs as much":   func(c *cluster) { c.checkCost = c.cost },
		"it reads only one shard": func(c *cluster) { c.isPruned = true },
	} {
		synctest.Test(t, func(t *testing.T) {
			c, cache := newLiveCluster(rand.New(rand.NewPCG(1, 0)))
			change(c)
			for range 50 {
				ask(t.Context(), cache, lastHour("sum(a)"), selector.Unlimited())
			}
			if c.checks > 1 {
				t.Errorf("%s, and was checked %d times", name, c.checks)
			}
		})
	}
}

func TestALongRangeOfFewShardsDoesNotAskThemAll(t *testing.T) {
	for _, isPruned := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, cache := newCluster(rand.New(rand.NewPCG(1, 0)))
			c.isPruned, cache.topology = isPruned, topology.Hold(&topology.Topology{Shards: 100})
			now := time.Now().UnixMilli()
			for range 5 {
				ask(t.Context(), cache, stream.Query{PromQL: "a", Step: hour, Request: stream.Request{Start: now - 7*day, End: now}}, selector.Unlimited())
			}
			if want := map[bool]int{false: 4}[isPruned]; c.checks != want {
				t.Errorf("pruned: %v; it was checked %d times", isPruned, c.checks)
			}
		})
	}
}

func TestAResultIsRememberedOnlyForItsScope(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, cache := newLiveCluster(rand.New(rand.NewPCG(1, 0)))
		recent, long := lastHour("a"), lastHour("a")
		long.Start, long.Step = long.End-7*day, hour
		for _, req := range []stream.Query{recent, long} {
			for x := range 2 {
				scope := selector.Unlimited().And(selector.Selector{{Name: "x", Value: fmt.Sprint(x)}})
				if ask(t.Context(), cache, req, scope); c.computedFrom != req.Start {
					t.Error("WRONG ANSWER: it was remembered for another scope")
				}
				ask(t.Context(), cache, req, scope)
				if ask(t.Context(), cache, req, scope); c.computedFrom == req.Start {
					t.Error("it was not remembered")
				}
			}
		}
	})
}

func TestARangeThatSlidesIntoTheSparseTailIsComputed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, cache := newCluster(rand.New(rand.NewPCG(1, 0)))
		end := time.Now().UnixMilli() / day * day
		cache.engine = func(ctx context.Context, req stream.Query, who query.Client) (backend.Source, error) {
			if who.Plan != nil {
				who.Plan.NoteSparseTail(108 * time.Hour)
			}
			return c.open(ctx, req, who)
		}
		for _, viewer := range []struct {
			hours      int64
			isComputed bool
		}{{120, true}, {120, false}, {109, false}, {108, true}} {
			req := stream.Query{PromQL: "a", Step: hour, Request: stream.Request{Start: end - viewer.hours*hour, End: end}}
			c.computedFrom = 0
			if ask(t.Context(), cache, req, selector.Unlimited()); (c.computedFrom == req.Start) != viewer.isComputed {
				t.Errorf("the last %d hours are computed: %v", viewer.hours, !viewer.isComputed)
			}
		}
	})
}
