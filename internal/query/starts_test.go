package query

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// arrive has n queries ask for a turn, one after the other. Those that get one come out of the channel.
func arrive(ctx context.Context, s *starts, n int) chan *turn {
	started := make(chan *turn, n)
	for range n {
		go func() {
			if turn, err := s.await(ctx); err == nil {
				started <- turn
			}
		}()
		synctest.Wait()
	}
	return started
}

func requireStarted(t *testing.T, started chan *turn, want int) {
	t.Helper()
	if synctest.Wait(); len(started) != want {
		t.Fatalf("%d queries are starting, want %d", len(started), want)
	}
}

func TestLargeQueriesStartOneByOneAndNewcomersPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &starts{enough: 1}
		crowd := arrive(t.Context(), s, 50)
		requireStarted(t, crowd, startBurst)
		for range startBurst {
			(<-crowd).end(true)
		}
		requireStarted(t, crowd, 1)
		requireStarted(t, arrive(t.Context(), s, 1), 1)
	})
}

func TestSmallQueriesPassTheirTurnsOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		crowd := arrive(t.Context(), &starts{enough: 1}, 50)
		for range 50 - startBurst {
			turn := <-crowd
			turn.end(false)
			turn.end(false)
			requireStarted(t, crowd, startBurst)
		}
	})
}

func TestStuckAndCancelledQueriesLeaveTheirTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &starts{enough: 1}
		arrive(t.Context(), s, startBurst)
		ctx, leave := context.WithCancel(t.Context())
		arrive(ctx, s, 20)
		last := arrive(t.Context(), s, 1)
		leave()
		requireStarted(t, last, 0)
		time.Sleep(startTime)
		requireStarted(t, last, 1)
		if (<-last).end(true); s.running != 0 {
			t.Errorf("%d turns are left", s.running)
		}
	})
}
