package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
)

func TestCostlySelectorsTakeTurnsAndCheapOnesPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(flow.NewLedger(30<<20), nil, 512<<10)
		// run admits a query that lasts a second, and returns how long it waited.
		run := func(match string) (time.Duration, error) {
			selectors, _ := selector.Unlimited().Parse(match)
			began := time.Now()
			ctx, cancel := context.WithCancel(t.Context())
			floor, err := q.Admit(ctx, Query{Request: stream.Request{Selectors: selectors}, Floor: 1})
			floor.Release()
			time.AfterFunc(time.Second, cancel)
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
		if _, err := q.selectors.Await(t.Context(), flow.Large, 512<<10); err != nil {
			t.Errorf("the quota is not all free at the end: %v", err)
		}
	})
}
