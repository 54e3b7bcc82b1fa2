package bucket_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/launch/cluster"
)

func TestACancelledJobFreesTheScansOfAFrozenWorker(t *testing.T) {
	r := newRig(t, "--synthetic-series", "200000", "--synthetic-values", "noise", "--memory", "64MiB")
	for range 2 { // on a busy machine, a round may miss the scans
		trap, driver := r.trap(0, isPart), r.start(r.night("2027-01-03", "night", "--in-cluster", "--parallel", "1")...)
		if !trap.catches(driver) {
			t.Fatal(driver.finish())
		}
		r.Pause("worker-0") // one task at a time, so it has this one
		must(t, driver.Process.Kill())
		r.requireFreeWithin(time.Second, "storage-0-a", "storage-0-b", "storage-0-c")
		r.Resume("worker-0")
		if trap.release(); t.Failed() {
			return
		}
		r.AwaitIdle()
	}
}

// Each export's client stops reading, or waits for the store, before it is killed.
func TestAKilledExportIsFreedBehindAnyRoot(t *testing.T) {
	for name, flags := range map[string][]string{"plain": nil, "TLS": {"--secure"}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, append(flags, "--synthetic-series", "200000", "--synthetic-values", "noise", "--memory", "64MiB")...)
			r.AwaitSettled()
			for _, isFrozen := range []bool{false, true} {
				for _, where := range []string{"--in-cluster=false", "--in-cluster"} {
					trap, client := r.trap(0, isPart), r.start(r.night("2027-01-03", "night", where, "--parallel", "1")...)
					if !trap.catches(client) {
						t.Fatal(client.finish())
					}
					limit, nodes := time.Second, []string{"worker-0", "worker-1", "leaf-0", "leaf-1", "storage-0-a", "storage-0-b", "storage-0-c"}
					if isFrozen {
						limit = 4 * time.Second // half of the links' timeout; the simulation, whose timers no load delays, requires the second
						r.Pause("root-0")
					} else {
						nodes = append(nodes, "root-0")
					}
					must(t, client.Process.Kill())
					r.requireFreeWithin(limit, nodes...)
					r.Resume("root-0")
					trap.release()
					r.AwaitIdle()
				}
			}
		})
	}
}

func (r *rig) requireFreeWithin(limit time.Duration, nodes ...string) {
	r.t.Helper()
	elapsed := r.Stopwatch()
	for _, node := range nodes {
		for !r.t.Failed() {
			isLate := elapsed() > limit
			if r.Metric(node, cluster.ReservedMetric) == 0 {
				break
			} else if isLate {
				r.t.Errorf("%s still holds memory; by now, %s", node, r.describeHeld(nodes))
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
}

// describeHeld tells an export's streams from a call that waits, which takes about 8 KB.
func (r *rig) describeHeld(nodes []string) string {
	var held []string
	for _, node := range nodes {
		bytes, streams := r.Metric(node, cluster.ReservedMetric), r.Metric(node, cluster.StreamsMetric)
		held = append(held, fmt.Sprintf("%s has %.0f bytes and %.0f streams", node, bytes, streams))
	}
	return strings.Join(held, ", ")
}
