package bucket_test

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// The leaves run the tasks, and the root takes the writes.
func TestTasksYieldToWritesThatTheirServerNeverSees(t *testing.T) {
	const series = "40000"
	r := newRig(t, "--synthetic-series", series)
	driver := r.start(r.night("2027-01-03", "night", "--in-cluster", "--parallel", "1")...)
	var rate float64
	for at, running := int64(0), true; running; at++ {
		r.Save(e2e.Samples{{Name: "up", Time: at}: 1})
		rate = max(rate, r.Metric("leaf-0", "sluice_large_result_rate_bytes"))
		select {
		case <-driver.ended:
			running = false
		default:
		}
	}
	if status, said := driver.finish(); status != 0 || rate == 0 {
		t.Fatalf("the tasks were held to %v bytes a second, and the driver exits with %d:\n%s", rate, status, said)
	}
	r.requireHolds("night", r.reference(series))
}
