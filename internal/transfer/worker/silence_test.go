package worker

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/format/task"
)

// freezeDriver polls a task for a while from far away, and requires that it ends within a second of the last poll.
func freezeDriver(t *testing.T, work task.Task) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 500 * time.Millisecond
		w, ended := &Worker{Ledger: flow.NewLedger(1 << 30), Cores: 1}, make(chan error, 1)
		go func() {
			_, err := w.Run(t.Context(), work, nil, func(ctx context.Context, _ int64, _ func()) (Source, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			})
			ended <- err
		}()
		var polled time.Time
		for range 20 {
			if time.Sleep(roundTrip); len(ended) > 0 {
				t.Fatalf("the task ends while it is polled: %v", <-ended)
			}
			polled = time.Now()
			w.Poll(t.Context(), task.Poll{ID: work.ID})
		}
		if err := <-ended; time.Since(polled) >= time.Second || fault.ReasonOf(err) != fault.CallerPaused {
			t.Errorf("the task outlives its driver by %v: %v", time.Since(polled), err)
		}
	})
}

func TestAFrozenDriversTaskEndsWithinASecond(t *testing.T) {
	freezeDriver(t, task.Task{ID: "1", Watched: true})
}

func TestAFrozenDriversRepeatedTaskEndsWithinASecond(t *testing.T) {
	knownbug.Expect(t, "outlives its driver by 10s", func(t *testing.T) { freezeDriver(t, task.Task{ID: "1"}) })
}

func TestAPollCanMakeATaskOutlastSlowPolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, ended := &Worker{Ledger: flow.NewLedger(1 << 30), Cores: 1}, make(chan error, 1)
		go func() {
			_, err := w.Run(t.Context(), task.Task{ID: "1", Watched: true}, nil, func(ctx context.Context, _ int64, _ func()) (Source, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			})
			ended <- err
		}()
		synctest.Wait()
		w.Poll(t.Context(), task.Poll{ID: "1", Unwatch: true})
		if time.Sleep(5 * time.Second); len(ended) > 0 || w.IsWatched("1") {
			t.Error("the task is still watched")
		}
		if err := <-ended; !fault.Is(err, fault.Unavailable) {
			t.Errorf("without any further poll, it ends with %v", err)
		}
	})
}

func TestAWorkersOwnDelayIsNoSilenceOfItsDriver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancelCause(t.Context())
		defer cancel(nil)
		w := watchDriver(task.Task{Watched: true}, cancel)
		defer w.stop()
		answered := w.notePoll(false)
		time.Sleep(3 * time.Second)
		answered()
		if time.Sleep(watchedGap - time.Millisecond); ctx.Err() != nil {
			t.Errorf("the task ends before its driver has had time to poll again: %v", context.Cause(ctx))
		}
		if time.Sleep(2 * time.Millisecond); fault.ReasonOf(context.Cause(ctx)) != fault.CallerPaused {
			t.Errorf("the task outlives the driver's own silence: %v", context.Cause(ctx))
		}
	})
}
