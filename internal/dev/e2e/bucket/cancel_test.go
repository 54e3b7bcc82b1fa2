package bucket_test

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestACancelledJobFreesTheScansOfAFrozenWorker(t *testing.T) {
	knownbug.Expect(t, "still holds a scan", func(t *testing.T) {
		r := newRig(t, "--synthetic-series", "200000", "--synthetic-values", "noise", "--memory", "64MiB")
		for range 5 { // on a busy machine, a round may miss the scans
			trap, driver := r.trap(0, isPart), r.start(r.night("2027-01-03", "night", "--in-cluster", "--parallel", "1")...)
			if !trap.catches(driver) {
				t.Fatal(driver.finish())
			}
			r.Pause("leaf-0") // one task at a time, so it has this one
			must(t, driver.Process.Kill())
			time.Sleep(time.Second)
			for _, replica := range []string{"storage-0-a", "storage-0-b", "storage-0-c"} {
				if r.Metric(replica, "sluice_memory_reserved_bytes") > 0 {
					t.Errorf("%s still holds a scan", replica)
				}
			}
			r.Resume("leaf-0")
			if trap.release(); t.Failed() {
				return
			}
			r.AwaitIdle()
		}
	})
}
