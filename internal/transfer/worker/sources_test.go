package worker

import (
	"context"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/task"
)

func TestTheSourcesOfAPollStayReserved(t *testing.T) {
	w := &Worker{Ledger: flow.NewLedger(32 << 20)}
	source := strings.Repeat("a", 1<<20)
	_, err := w.supervise(t.Context(), task.Task{ID: "a"}, 0, func(ctx context.Context, _ *runningTask) (task.Outcome, error) {
		if w.Poll(ctx, task.Poll{ID: "a", Sources: []string{source}}); w.Ledger.Reserved() < int64(len(source)) {
			t.Errorf("only %d bytes are reserved", w.Ledger.Reserved())
		}
		return task.Outcome{}, nil
	})
	if err != nil || w.Ledger.Reserved() != 0 {
		t.Errorf("the task ends with %v, and leaves %d bytes reserved", err, w.Ledger.Reserved())
	}
}
