package bucket_test

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// At a step under a day, the last release takes a day for 24 hours in any zone.
func TestNoServerOfTheLastReleaseCountsDaysAtAShorterStep(t *testing.T) {
	r := newRig(t, "--synthetic-series", "20")
	old := e2e.Release(t, "3d8839f")
	job := func(step string) []string {
		return []string{
			"--query", `last_over_time({source="synthetic"}[1h] offset 1d)`, "--day", "2026-10-25", "--tz", "Europe/Oslo", "--step", step,
		}
	}
	export := func(step, out string, more ...string) e2e.Outcome {
		return r.run(append(append([]string{"export", "--out", r.url(out)}, job(step)...), more...)...)
	}
	hourly, daily := export("1h", "hourly").Succeeded().LastLine(), export("1d", "daily").Succeeded().LastLine()
	if got := export("1h", "tasks", "--in-cluster").Succeeded().LastLine(); got != hourly {
		t.Errorf("tasks give %s, want %s", got, hourly)
	}

	for _, name := range []string{"leaf-0", "leaf-1", "root-0"} {
		r.RestartWith(name, old)
	}
	export("1h", "old-root", "--retry-for", "1s").Exited(1, "older release")
	export("1h", "old-tasks", "--retry-for", "1s", "--in-cluster").Exited(1, "older release")
	if got := export("1d", "old-daily").Succeeded().LastLine(); got != daily {
		t.Errorf("at a step of a day, the last release gives %s, want %s", got, daily)
	}
}
