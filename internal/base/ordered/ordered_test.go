package ordered

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

// Workers write some turns in two steps, and one step fails.
func TestOutputIsInOrderAndStopsAtAFailure(t *testing.T) {
	failure := errors.New("failure")
	for failAt := range 300 {
		var (
			mu     sync.Mutex
			line   Line
			taken  int
			output []int
		)
		work := func(ctx context.Context) error {
			for {
				mu.Lock()
				n, turn := taken, line.Take()
				taken++
				mu.Unlock()
				for range rand.N(3) {
					runtime.Gosched()
				}
				rest := []int{2 * n, 2*n + 1}
				if n%3 == 0 {
					if err := turn.Wait(ctx); err != nil {
						return err
					}
					output, rest = append(output, rest[0]), rest[1:]
				}
				err := turn.Finish(ctx, func() error {
					if output = append(output, rest...); n == failAt {
						return failure
					}
					return nil
				})
				if err != nil {
					return err
				}
			}
		}
		group, ctx := errgroup.WithContext(t.Context())
		for range 1 + failAt%8 {
			group.Go(func() error { return work(ctx) })
		}
		if err := group.Wait(); !errors.Is(err, failure) || len(output) != 2*failAt+2 {
			t.Fatalf("failing at %d gave %d outputs and %v", failAt, len(output), err)
		}
		for i, n := range output {
			if i != n {
				t.Fatalf("output %d is %d", i, n)
			}
		}
	}
}
