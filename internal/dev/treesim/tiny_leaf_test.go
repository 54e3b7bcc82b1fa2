package treesim

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/long"
)

// Of two queries at once, each gets the right answer or a quick refusal. Alone, it is never told to retry.
func TestATinyLeafAnswersOrRefusesForGood(t *testing.T) {
	long.Only(t)
	for _, test := range []struct {
		ledger int64
		// most is how many selectors of one query fit.
		most int
	}{{600 << 10, 0}, {4 << 20, 2}, {6 << 20, 2}} {
		s := plain(2000, 2, 2, 2)
		s.ledgers = map[string]int64{"leaf-0": test.ledger, "leaf-1": test.ledger}
		for _, selectors := range []int{1, 2, 3, 4, 12} {
			scenario(t, fmt.Sprint(test.ledger>>10, " KiB for ", selectors), s, func(t *testing.T, c *cluster) {
				req := sumOf(selectors)
				if selectors == 1 {
					req = everything()
				}
				ask := func() error {
					ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
					defer cancel()
					got, err := c.read(ctx, req, nil)
					if err != nil {
						return err
					}
					return got.check(c.data.expect(req), true)
				}
				switch err := ask(); {
				case selectors <= test.most && err != nil:
					t.Errorf("it should fit: %v", err)
				case selectors > test.most && (!fault.Is(err, fault.MemoryBudget) || !fault.From(err).NeverFits()):
					t.Errorf("it should never fit: %v", err)
				}
				var both sync.WaitGroup
				for range 2 {
					both.Go(func() {
						if err := ask(); err != nil && !fault.Is(err, fault.MemoryBudget) {
							t.Errorf("beside another: %v", err)
						}
					})
				}
				both.Wait()
			})
		}
	}
}
