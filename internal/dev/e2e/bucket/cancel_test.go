package bucket_test

import (
	"testing"
	"time"
)

func TestACancelledJobFreesTheScansOfAFrozenWorker(t *testing.T) {
	r := newRig(t, "--synthetic-series", "200000", "--synthetic-values", "noise", "--memory", "64MiB")
	for range 2 { // on a busy machine, a round may miss the scans
		trap, driver := r.trap(0, isPart), r.start(r.night("2027-01-03", "night", "--in-cluster", "--parallel", "1")...)
		if !trap.catches(driver) {
			t.Fatal(driver.finish())
		}
		r.Pause("leaf-0") // one task at a time, so it has this one
		must(t, driver.Process.Kill())
		elapsed := r.Stopwatch()
		for _, replica := range []string{"storage-0-a", "storage-0-b", "storage-0-c"} {
			for !t.Failed() {
				isLate := elapsed() > time.Second
				if r.Metric(replica, "sluice_memory_reserved_bytes") == 0 {
					break
				} else if isLate {
					t.Errorf("%s still holds a scan", replica)
				}
				time.Sleep(50 * time.Millisecond)
			}
		}
		r.Resume("leaf-0")
		if trap.release(); t.Failed() {
			return
		}
		r.AwaitIdle()
	}
}
