package treesim

import (
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/query"
)

func TestARefusedQueryHoldsItsPlaceWhileItIsTriedAsSmall(t *testing.T) {
	s := plain(2000, 2, 2, 1)
	s.ledgers = map[string]int64{"root-0": 5 << 20}
	scenario(t, "full", s, func(t *testing.T, c *cluster) {
		root := c.process("root-0")
		open := func(name string) (*query.Result, error) {
			ctx := root.ledger.Arrive(t.Context(), "host")
			root.ledger.Identify(ctx, name)
			return root.engine.Open(ctx, everything(), query.Client{})
		}
		var holder *query.Result
		for {
			result, err := open("refused")
			if err != nil {
				break
			}
			holder = result
			defer result.Close()
		}
		time.Sleep(5 * time.Second)

		var newcomer sync.WaitGroup
		defer newcomer.Wait()
		newcomer.Go(func() {
			result, err := open("new")
			if err == nil {
				defer result.Close()
				time.Sleep(time.Minute)
			}
			if !fault.Is(err, fault.MemoryBudget) {
				t.Errorf("the newcomer got %v", err)
			}
		})
		time.Sleep(2 * time.Second)
		time.AfterFunc(time.Microsecond, holder.Close) // sooner than any try ends
		result, err := open("refused")
		if err != nil {
			t.Fatalf("the refused query got %v again", err)
		}
		defer result.Close()
		newcomer.Wait()
	})
}
