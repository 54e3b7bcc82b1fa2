package treesim

import (
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

// smallRoot has a root of 64 MiB, with four leaves.
func smallRoot() setup {
	s := plain(100, 12, 4, 1)
	s.ledgers = map[string]int64{"root-0": flow.Capacity(64 << 20)}
	return s
}

func smallSumOf(selectors int) stream.Request {
	return promQL(`m{n="000007"}` + strings.Repeat(` + m{n="000007"}`, selectors-1))
}

func TestASmallQueryWithManySelectorsPassesAFullServer(t *testing.T) {
	for name, tiers := range map[string][]int{"root": {2}, "all": {1, 2}} {
		scenario(t, name, smallRoot(), func(_ *testing.T, c *cluster) {
			for _, tier := range tiers {
				c.fillTier(tier, 0)
			}
			c.mustRead(smallSumOf(16), nil)
			c.mustRead(smallSumOf(32), nil)
		})
	}
}

func TestASmallQueryThatOutgrowsWorkMemoryPassesAFullServer(t *testing.T) {
	knownbug.Expect(t, "a small query is refused", func(t *testing.T) {
		inBubble(t, smallRoot(), func(c *cluster) {
			c.mustRead(smallSumOf(64), nil)
			time.Sleep(time.Second)
			c.fillTier(2, 0)
			if _, err := c.read(c.t.Context(), smallSumOf(64), nil); fault.Is(err, fault.MemoryBudget) {
				c.t.Errorf("a small query is refused: %v", err)
			}
		})
	})
}

func TestAQueryThatOutgrowsItsBriefRunWaitsInTheQueue(t *testing.T) {
	inBubble(t, smallRoot(), func(c *cluster) {
		ledger := c.process("root-0").ledger
		time.AfterFunc(2*time.Second, ledger.Charge(flow.Pinned, ledger.Free(flow.Pinned)).Release)
		c.mustRead(smallSumOf(56), nil)
	})
}

func TestAQuerysSelectorsTogetherKeepToItsShareOfALeaf(t *testing.T) {
	knownbug.Expect(t, "of the leaf's ledger", func(t *testing.T) {
		inBubble(t, smallLeaf(), func(c *cluster) {
			opened, err := c.process("root-0").engine.Open(c.t.Context(), sumOf(4), query.Client{})
			if err != nil {
				c.t.Fatal(err)
			}
			defer opened.Close()
			time.Sleep(time.Second)
			ledger := c.process("leaf-0").ledger
			if held := ledger.Limit(flow.Pinned) - ledger.Free(flow.Pinned); held > ledger.Limit(flow.Pinned)/2 {
				c.t.Errorf("one query has pinned %d%% of the leaf's ledger", 100*held/smallLeaf().ledgers["leaf-0"])
			}
		})
	})
}

func TestAQueryThatNeverFitsIsToldSoByABusyLeaf(t *testing.T) {
	knownbug.Expect(t, "it is told to retry", func(t *testing.T) {
		inBubble(t, smallLeaf(), func(c *cluster) {
			c.fillTier(1, c.process("leaf-0").ledger.Limit(flow.Pinned)*2/3)
			if _, err := c.read(c.t.Context(), sumOf(12), nil); fault.Is(err, fault.MemoryBudget) && !fault.From(err).NeverFits() {
				c.t.Errorf("it is told to retry: %v", err)
			}
		})
	})
}
