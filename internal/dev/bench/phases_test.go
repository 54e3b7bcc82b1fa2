package bench

import (
	"math"
	"testing"
	"time"
)

// uploader returns ten seconds of readings from a machine of two cores. One core is busy while it uploads 100 bytes a second.
func uploader(seconds int) (readings []Reading) {
	for second := range 11 {
		busy := float64(min(second, seconds))
		readings = append(readings, Reading{
			At: time.Unix(int64(second), 0), Uploaded: 100 * busy,
			Busy: busy, Idle: 2*float64(second) - busy, Stages: map[string]float64{workerStage: 0.8 * busy},
		})
	}
	return readings
}

func TestAPhaseShowsItsTailAndWhyTheLastMachineWasLast(t *testing.T) {
	readings := [][]Reading{uploader(0), uploader(8)}
	for range 9 {
		readings = append(readings, uploader(4))
	}
	got := make(map[string]float64)
	for _, figure := range phases[1].figures(readings) {
		got[figure.Name] = figure.Value
	}
	for name, want := range map[string]float64{
		"machines": 10, "half_begun_seconds": 1, "half_done_seconds": 4, "nine_tenths_done_seconds": 4, "all_done_seconds": 8,
		"cores_in_sluice_percent": 40, "cores_outside_sluice_percent": 10, "cores_idle_percent": 50,
		"last_to_median_work_ratio": 2, "last_to_median_cpu_per_byte_ratio": 1, "last_to_median_idle_share_ratio": 1,
	} {
		if math.Abs(got[name]-want) > 1e-9 {
			t.Errorf("%s is %v, want %v", name, got[name], want)
		}
	}
}
