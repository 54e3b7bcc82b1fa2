package treesim

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

// fillTier leaves each server of a tier so many bytes for queries, as slow readers would.
func (c *cluster) fillTier(tier int, left int64) {
	for _, node := range c.topology.Tier(tier) {
		ledger := c.process(node.Name).ledger
		c.t.Cleanup(ledger.Charge(flow.Large, ledger.Free(flow.Large)-left).Release)
	}
}

func promQL(expression string) stream.Query {
	req := everything()
	req.PromQL, req.Start, req.End, req.Step = expression, 0, 127*60_000, 60_000
	return req
}

func TestASmallQueryPassesFullServersBelowTheRoot(t *testing.T) {
	for name, tiers := range map[string][]int{"leaves": {1}, "mids": {2}, "all": {1, 2, 3}} {
		scenario(t, name, plain(2000, 12, 2, 2, 1), func(t *testing.T, c *cluster) {
			for _, tier := range tiers {
				c.fillTier(tier, 0)
			}
			small := everything()
			small.Through = keyOf(9, "")
			c.mustRead(small, nil)
			c.mustRead(promQL(`sum(m{n="000007"})`), nil)
			wrong := promQL(`topk(scalar(m{n="none"}), m{n="000007"})`) // which is NaN
			if _, err := c.read(t.Context(), wrong, nil); !fault.Is(err, fault.BadRequest) {
				t.Errorf("a small query that no retry can help ended with %v", err)
			}
			if got, err := c.read(t.Context(), everything(), nil); !fault.Is(err, fault.MemoryBudget) || len(got.points) > 0 {
				t.Errorf("a large query got %d points, and ended with %v", len(got.points), err)
			}
		})
	}
}

// smallLeaf has a leaf with room for the streams of about six selectors, and four of one query.
func smallLeaf() setup {
	s := plain(2000, 1, 1, 1)
	s.ledgers = map[string]int64{"leaf-0": 12 << 20}
	return s
}

func sumOf(selectors int) stream.Query { return promQL("m" + strings.Repeat(" + m", selectors-1)) }

func TestAQueryThatIsInItsOwnWayIsNotToldToRetry(t *testing.T) {
	neverFits := func(c *cluster, req stream.Query) bool {
		_, err := c.read(c.t.Context(), req, nil)
		if !fault.Is(err, fault.MemoryBudget) {
			c.t.Fatalf("got %v", err)
		}
		return fault.From(err).NeverFits()
	}
	open := func(c *cluster) {
		other, err := c.process("root-0").engine.Open(c.t.Context(), everything(), query.Client{})
		if err != nil {
			c.t.Fatal(err)
		}
		c.t.Cleanup(other.Close)
		time.Sleep(time.Second)
	}
	twoLeaves := plain(2000, 2, 2, 1) // of which each may stand in for the other
	twoLeaves.ledgers = map[string]int64{"leaf-0": 5040 << 10, "leaf-1": 5040 << 10}
	for name, test := range map[string]struct {
		setup  setup
		others int
	}{
		"alone": {smallLeaf(), 0}, "beside another": {smallLeaf(), 1},
		"alone on two leaves": {twoLeaves, 0}, "beside another on two leaves": {twoLeaves, 1},
	} {
		scenario(t, name, test.setup, func(t *testing.T, c *cluster) {
			for range test.others {
				open(c)
			}
			if !neverFits(c, sumOf(12)) {
				t.Error("it is told to retry")
			}
		})
	}
	scenario(t, "in the way of others", smallLeaf(), func(t *testing.T, c *cluster) {
		c.mustRead(sumOf(4), nil)
		ledger := c.process("leaf-0").ledger
		for time.Sleep(time.Second); ledger.Free(flow.Large) > ledger.Limit(flow.Large)/2; {
			open(c)
		}
		if neverFits(c, sumOf(4)) {
			t.Error("the other queries' memory is counted as its own")
		}
	})
}

func TestNobodyWaitsForAQueryThatOutgrowsItsHalfOfALeaf(t *testing.T) {
	inBubble(t, smallLeaf(), func(c *cluster) {
		c.fillTier(1, c.process("leaf-0").ledger.Limit(flow.Large)*2/3)
		as := func(host string) context.Context {
			ledger := c.process("root-0").ledger
			ctx := ledger.Arrive(c.t.Context(), host)
			ledger.Identify(ctx, host)
			return ctx
		}
		if _, err := c.read(as("earlier"), sumOf(12), nil); !fault.Is(err, fault.MemoryBudget) {
			c.t.Fatalf("got %v", err)
		}
		time.Sleep(100 * time.Millisecond)
		if _, err := c.read(as("later"), everything(), nil); err != nil {
			c.t.Errorf("a query that fits has waited in vain: %v", err)
		}
	})
}

func TestAClientThatALeafRefusedKeepsItsPlace(t *testing.T) { requireLeafServesInOrder(t, "root-0") }

func TestAClientThatALeafRefusedKeepsItsPlaceBeforeThoseOfOtherRoots(t *testing.T) {
	requireLeafServesInOrder(t, "root-1")
}

func requireLeafServesInOrder(t *testing.T, laterRoot string) {
	s := plain(2000, 1, 1, 2)
	s.ledgers = map[string]int64{"leaf-0": 740 << 10} // room for one
	inBubble(t, s, func(c *cluster) {
		begin := func(host, rootName string) (*query.Result, error) {
			root := c.process(rootName)
			ctx := root.ledger.Arrive(c.t.Context(), host)
			root.ledger.Identify(ctx, "everything")
			result, err := root.engine.Open(ctx, everything(), query.Client{})
			if err != nil {
				return nil, err
			}
			c.t.Cleanup(result.Close)
			_, err = result.Next(ctx)
			return result, err
		}
		holder, err := begin("holder", "root-0")
		if _, refusal := begin("earlier", "root-0"); err != nil || !fault.Is(refusal, fault.MemoryBudget) {
			c.t.Fatalf("the leaf has not room for exactly one: %v, %v", err, refusal)
		}
		holder.Close()
		time.Sleep(100 * time.Millisecond)
		_, _ = begin("later", laterRoot)
		if _, err := begin("earlier", "root-0"); err != nil {
			c.t.Errorf("a later client has taken the memory: %v", err)
		}
	})
}

// crowdedRoot has a query whose groups need a large table on the root. Its crowd takes all that tables may have together.
func crowdedRoot() (s setup, req stream.Query, crowd func(*cluster)) {
	s = plain(3000, 1, 1, 1)
	s.rate, s.ledgers = 100e6, map[string]int64{"root-0": 256 << 20}
	return s, promQL(`sum by (n) (label_replace(m + m, "odd", "", "", ""))`), func(c *cluster) {
		c.fillTier(2, c.process("root-0").ledger.Limit(flow.Large)/4)
	}
}

func TestOneOfManyQueriesGetsItsTables(t *testing.T) {
	s, req, crowd := crowdedRoot()
	scenario(t, "in turn", s, func(_ *testing.T, c *cluster) {
		crowd(c)
		c.mustRead(req, nil)
		c.mustRead(req, nil)
	})
}

func TestARefusalDoesNotUndoALongQuerysWork(t *testing.T) {
	s := plain(100, 1, 1, 1)
	s.work = func(string) time.Duration { return 20 * time.Millisecond }
	scenario(t, "after its scalar", s, func(_ *testing.T, c *cluster) {
		time.AfterFunc(time.Second, func() { // what the first stream gives back will not be enough
			for _, name := range []string{"leaf-0", "root-0"} {
				ledger := c.process(name).ledger
				time.AfterFunc(3*time.Second, ledger.Charge(flow.Large, ledger.Limit(flow.Large)).Release)
			}
		})
		c.mustRead(promQL(`m > scalar(min(m))`), nil)
		if c.process("leaf-0").engine.Stats().Refusals == 0 {
			c.t.Error("the leaf has refused nothing")
		}
	})
}

func TestAQueryWithoutRoomForItsTablesDoesNotRunInVain(t *testing.T) {
	s, req, crowd := crowdedRoot()
	inBubble(t, s, func(c *cluster) {
		samples := func() (n int64) {
			for _, replica := range c.topology.Replicas(0) {
				n += c.process(replica.Name).storage.Samples()
			}
			return n
		}
		c.mustRead(req, nil)
		needed := samples()
		crowd(c)
		first, err := c.process("root-0").engine.Open(c.t.Context(), req, query.Client{})
		if err != nil {
			c.t.Fatal(err)
		}
		defer first.Close()
		time.Sleep(2 * time.Second)
		before := samples()
		if _, err := c.read(c.t.Context(), req, nil); err != nil && samples()-before > 2*needed {
			c.t.Errorf("it has read its input %d times in vain: %v", (samples()-before)/needed, err)
		}
	})
}

// inBubble is scenario without a subtest.
func inBubble(t *testing.T, s setup, run func(c *cluster)) {
	synctest.Test(t, func(t *testing.T) { run(startCluster(t, s)) })
}

func TestASmallQuerysOperatorsFindMemoryOnFullServers(t *testing.T) {
	for name, tiers := range map[string][]int{"leaves": {1}, "root": {3}, "all": {1, 2, 3}} {
		scenario(t, name, plain(2000, 12, 2, 2, 1), func(_ *testing.T, c *cluster) {
			for _, tier := range tiers {
				c.fillTier(tier, 0)
			}
			for _, query := range []string{
				`max_over_time(rate(m{n="000007"}[5m])[1h:1m])`,
				`max_over_time(sum(m{n="000007"})[1h:1s])`,
				`label_replace(m{n="000007"}, "a", "$1", "n", "(.{1,200})")`,
				`count(count by (n) (m{n=~"000[01].."}))`,
			} {
				c.mustRead(promQL(query), nil)
			}
		})
	}
}

func TestASmallQueryWithManySelectorsPassesAFullServer(t *testing.T) {
	s := plain(2000, 12, 4, 1)
	s.ledgers = map[string]int64{"root-0": flow.Capacity(64 << 20)}
	inBubble(t, s, func(c *cluster) {
		c.fillTier(2, 0)
		c.mustRead(promQL(`m{n="000007"}`+strings.Repeat(` + m{n="000007"}`, 15)), nil)
	})
}

func TestSelectorsWithLittleToSendNeedNoRoomOnALeafAtOnce(t *testing.T) {
	inBubble(t, smallLeaf(), func(c *cluster) {
		c.mustRead(promQL(`max(m{n="000007"})`+strings.Repeat(` + max(m{n="000007"})`, 29)), nil)
	})
}

func TestAQuerysSelectorsTogetherKeepToItsShareOfALeaf(t *testing.T) {
	for selectors := 4; selectors <= 6; selectors++ {
		inBubble(t, smallLeaf(), func(c *cluster) {
			opened, err := c.process("root-0").engine.Open(c.t.Context(), sumOf(selectors), query.Client{})
			if err != nil {
				c.t.Fatal(err)
			}
			defer opened.Close()
			time.Sleep(time.Second)
			ledger := c.process("leaf-0").ledger
			if percent := 100 * ledger.Reserved() / ledger.Size(); percent > 40 || selectors == 4 && percent == 0 {
				c.t.Errorf("%d selectors hold %d%% of the leaf's ledger", selectors, percent)
			}
		})
	}
}

func TestAQueryThatNeverFitsIsToldSoByABusyLeaf(t *testing.T) {
	inBubble(t, smallLeaf(), func(c *cluster) {
		c.fillTier(1, c.process("leaf-0").ledger.Limit(flow.Large)*2/3)
		if _, err := c.read(c.t.Context(), sumOf(12), nil); !fault.Is(err, fault.MemoryBudget) || !fault.From(err).NeverFits() {
			c.t.Errorf("it is told to retry: %v", err)
		}
	})
}

// The storage nodes share one core, on which a query takes a tenth of a second. Clients give up after 30 s.
func TestTwiceTheQueriesThatItCanAnswerLeaveAClusterItsCapacity(t *testing.T) {
	long.Only(t)
	const series, perSecond, seconds = 10, 10, 100
	s := plain(series, 1, 1, 1)
	s.ledger = flow.Capacity(2 << 30)
	var mu sync.Mutex
	var idleAt time.Time
	var records int
	var each time.Duration
	s.work = func(string) time.Duration {
		mu.Lock()
		defer mu.Unlock()
		records++
		idleAt = time.Now().Add(max(0, time.Until(idleAt)) + each)
		return time.Until(idleAt)
	}
	inBubble(t, s, func(c *cluster) {
		c.mustRead(promQL("sum(m)"), nil)
		each = time.Second / perSecond / time.Duration(records)
		var clients sync.WaitGroup
		var answered atomic.Int64
		defer clients.Wait()
		all, stop := context.WithCancel(c.t.Context())
		defer stop()
		for i := range 2 * perSecond * seconds {
			if i == perSecond*seconds {
				answered.Store(0)
			}
			clients.Go(func() {
				ctx, cancel := context.WithTimeout(all, 30*time.Second)
				defer cancel()
				result, err := c.process("root-0").engine.Open(ctx, promQL("sum(m)"), query.Client{IsImpatient: true})
				if err != nil {
					return
				}
				defer result.Close()
				for err == nil {
					_, err = result.Next(ctx)
				}
				if errors.Is(err, io.EOF) {
					answered.Add(1)
				}
			})
			time.Sleep(time.Second / perSecond / 2)
		}
		if percent := 100 * answered.Load() / (perSecond * seconds / 2); percent < 90 || percent > 105 {
			c.t.Errorf("it answers %d%% of its capacity", percent)
		}
	})
}
