package worker

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/task"
)

func TestOnlyTheEchoOfANewChallengeShowsThatADriverWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &Worker{Ledger: flow.NewLedger(64 << 20)}
		_, err := w.supervise(t.Context(), task.Task{ID: "a"}, 0, func(ctx context.Context, _ *runningTask) (task.Outcome, error) {
			// ask has the driver answer a challenge with what echo makes of it.
			ask := func(echo func(challenge string) string) error {
				ctx, cancel := context.WithTimeout(ctx, time.Second)
				defer cancel()
				go func() { w.Poll(ctx, task.Poll{ID: "a", Echo: echo(w.Poll(ctx, task.Poll{ID: "a"}).Challenge)}) }()
				return w.AwaitDriver(ctx, "a")
			}
			var first string
			if err := ask(func(challenge string) string { first = challenge; return challenge }); err != nil {
				t.Errorf("a driver that echoes gets %v", err)
			}
			for _, held := range []string{"", first} {
				if ask(func(string) string { return held }) == nil {
					t.Errorf("a poll that was held up, with the echo %q, passes for an answer", held)
				}
			}
			return task.Outcome{}, nil
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}
