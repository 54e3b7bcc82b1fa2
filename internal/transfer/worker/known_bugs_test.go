package worker

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/format/task"
)

func TestAFrozenRestoresTaskEndsWithinASecond(t *testing.T) {
	knownbug.Expect(t, "outlives its driver by 10s", func(t *testing.T) {
		freezeDriver(t, task.Task{ID: "1", Watched: true, Day: &task.Day{Action: task.Restore}})
	})
}
