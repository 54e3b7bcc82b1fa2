package worker

import (
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/dayfile"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/transfer/daytask"
)

func TestAPatchThatCanNeverFitAsksForTheWholeDay(t *testing.T) {
	w := &Worker{Ledger: flow.NewLedger(flow.Capacity(64 << 20)), Cores: 1}
	files := slices.Repeat([]catalog.File{{Info: dayfile.Info{Bytes: 10 << 20, TailBytes: 1 << 20}}}, 8)
	day := task.Day{Action: task.Write, Part: catalog.Part{Files: files}}
	if outcome, err := w.RunDay(t.Context(), task.Task{ID: "1", Day: &day}, &daytask.Job{Day: day}); err != nil || !outcome.Day.NeedsWhole {
		t.Errorf("got %+v, %v", outcome.Day, err)
	}
}

func TestALargePatchThatIsRefusedMemoryAsksForTheWholeDay(t *testing.T) {
	for _, inTheWay := range []flow.Pool{flow.Calls, flow.Saving} {
		w := &Worker{Ledger: flow.NewLedger(flow.Capacity(64 << 20)), Cores: 1}
		day := task.Day{Action: task.Write, Part: catalog.Part{Files: []catalog.File{{Info: dayfile.Info{Bytes: 1000, TailBytes: 100}}}}}
		job := &daytask.Job{Day: day}
		for sizeDay(w.Ledger, job).bytes(job) <= w.Ledger.Free(flow.Large) {
			w.Ledger.Charge(inTheWay, 1<<10)
		}
		if outcome, err := w.RunDay(t.Context(), task.Task{ID: "1", Day: &day}, job); err != nil || !outcome.Day.NeedsWhole {
			t.Errorf("got %+v, %v", outcome.Day, err)
		}
	}
}
