package admission

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// answer runs a dashboard's query of all shards, which takes so long.
func answer(ctx context.Context, q *Queue, expression string, takes time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var place *Place
	floor, err := q.Admit(ctx, Query{
		Request: stream.Request{Shards: []int{0}}, ShardCount: 1, PromQL: expression, IsImpatient: true, Floor: 1,
		RunIfSmall: func(ctx context.Context) bool { return timing.Sleep(ctx, min(takes, SmallTime)) && takes < SmallTime },
		Placed:     func(p *Place) { place = p },
	})
	if floor != nil {
		timing.Sleep(ctx, takes)
	}
	floor.Release()
	place.Free()
	return err
}

func TestSmallPanelsAreNotRefusedBecauseOfLargeOnes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // the race detector crashes if two threads fire timers of one bubble
	for name, largeKinds := range map[string]int{"four large panels": 4, "hundreds of them": 300} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const small = 50 * time.Millisecond
				q := NewQueue(flow.NewLedger(1<<30), nil, 0)
				if err := answer(t.Context(), q, `kw{feeder="seen before"}`, small); err != nil {
					t.Fatal(err)
				}
				storm, calm := context.WithCancel(t.Context())
				var large, viewers sync.WaitGroup
				for i := range 300 {
					large.Go(func() {
						for storm.Err() == nil {
							_ = answer(storm, q, fmt.Sprint("sum(kw) + ", i%largeKinds), time.Minute)
						}
					})
				}
				time.Sleep(time.Second)
				for i := range 30 {
					viewers.Go(func() {
						for range 5 {
							if err := answer(t.Context(), q, fmt.Sprintf(`kw{feeder="%d"}`, i/20), small); err != nil {
								t.Errorf("a small panel is refused: %v", err)
							}
							time.Sleep(5 * time.Second)
						}
					})
				}
				viewers.Wait()
				calm()
				large.Wait()
				time.Sleep(answerWait)
			})
		})
	}
}
