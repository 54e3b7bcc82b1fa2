package treesim

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

// fillTier leaves each server of a tier so many bytes for queries, as slow readers would.
func (c *cluster) fillTier(tier int, left int64) {
	for _, node := range c.topology.Tier(tier) {
		ledger := c.process(node.Name).ledger
		c.t.Cleanup(ledger.Charge(flow.Pinned, ledger.Free(flow.Pinned)-left).Release)
	}
}

func promQL(expression string) stream.Request {
	req := everything()
	req.Query, req.Start, req.End, req.Step = expression, 0, 127*60_000, 60_000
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
			if got, err := c.read(t.Context(), everything(), nil); !fault.Is(err, fault.MemoryBudget) || len(got.points) > 0 {
				t.Errorf("a large query got %d points, and ended with %v", len(got.points), err)
			}
		})
	}
}

func TestAQueryThatIsInItsOwnWayIsNotToldToRetry(t *testing.T) {
	s := plain(2000, 2, 2, 1)
	s.ledgers = map[string]int64{"leaf-0": 4 << 20, "leaf-1": 4 << 20}
	req := promQL("m" + strings.Repeat(" + m", 11))
	neverFits := func(c *cluster) bool {
		_, err := c.read(c.t.Context(), req, nil)
		if !fault.Is(err, fault.MemoryBudget) {
			c.t.Fatalf("got %v", err)
		}
		return fault.From(err).NeededBytes > fault.From(err).LimitBytes
	}
	scenario(t, "alone", s, func(t *testing.T, c *cluster) {
		if !neverFits(c) {
			t.Error("it is told to retry")
		}
	})
	scenario(t, "beside another", s, func(t *testing.T, c *cluster) {
		other, err := c.process("root-0").engine.Open(t.Context(), everything(), query.Client{})
		if err != nil {
			t.Fatal(err)
		}
		defer other.Close()
		if time.Sleep(time.Second); neverFits(c) {
			t.Error("the other query's memory is counted as its own")
		}
	})
}

func TestAClientThatALeafRefusedKeepsItsPlace(t *testing.T) {
	knownbug.Expect(t, "a later client has taken the memory", func(t *testing.T) {
		s := plain(2000, 1, 1, 1)
		s.ledgers = map[string]int64{"leaf-0": 600 << 10} // room for one
		inBubble(t, s, func(c *cluster) {
			root := c.process("root-0")
			begin := func(host string) (*query.Result, error) {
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
			holder, err := begin("holder")
			if _, refusal := begin("earlier"); err != nil || !fault.Is(refusal, fault.MemoryBudget) {
				c.t.Fatalf("the leaf has not room for exactly one: %v, %v", err, refusal)
			}
			holder.Close()
			time.Sleep(100 * time.Millisecond)
			_, _ = begin("later")
			if _, err := begin("earlier"); err != nil {
				c.t.Errorf("a later client has taken the memory: %v", err)
			}
		})
	})
}

// inBubble is scenario without a subtest.
func inBubble(t *testing.T, s setup, run func(c *cluster)) {
	synctest.Test(t, func(t *testing.T) { run(startCluster(t, s)) })
}
