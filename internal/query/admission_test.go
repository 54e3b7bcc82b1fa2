package query

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/selector"
)

func TestCostlySelectorsTakeTurnsAndCheapOnesPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := &Engine{cfg: Config{Ledger: flow.NewLedger(30 << 20)}}
		e.selectors = e.cfg.Ledger.NewQuota(512<<10, "the storage nodes'")
		// run admits a query that lasts a second, and returns how long it waited.
		run := func(match string) (time.Duration, error) {
			r, began := &Result{engine: e}, time.Now()
			r.req.Selectors, _ = selector.Parse(match)
			r.ctx, r.cancel = context.WithCancelCause(t.Context())
			queueing, cancel := context.WithTimeout(r.ctx, queueTime)
			defer cancel()
			err := r.awaitSelectors(queueing)
			time.AfterFunc(time.Second, func() { r.cancel(nil) })
			return time.Since(began), err
		}
		for i := range 5 {
			go func() {
				waited, err := run("volts{id=~`[\\pL0]{0,50}`}")
				if i < 4 && (err != nil || waited.Round(time.Second) != time.Duration(i)*time.Second) {
					t.Errorf("query %d waited %v: %v", i, waited, err)
				} else if i == 4 && !fault.Is(err, fault.MemoryBudget) {
					t.Errorf("the last query got %v", err)
				}
			}()
			time.Sleep(time.Millisecond)
		}
		if waited, err := run(`{id=~"a.*"}`); waited > 0 || err != nil {
			t.Errorf("a cheap query waited %v: %v", waited, err)
		}
		time.Sleep(time.Minute)
		if _, err := e.selectors.Await(t.Context(), flow.Large, 512<<10); err != nil {
			t.Errorf("the quota is not all free at the end: %v", err)
		}
	})
}
