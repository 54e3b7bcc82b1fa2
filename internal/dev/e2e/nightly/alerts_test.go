package nightly_test

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestTheServersHearHowEachJobEnds(t *testing.T) {
	t.Parallel()
	c := up(t)
	c.Save(sample("m", midnight))
	jobs := 0.0
	export := func(status int, outcome string, more ...string) {
		t.Helper()
		flags := []string{"--match", "m", "--day", "2027-01-03", "--out", filepath.Join(t.TempDir(), "night")}
		c.Sluice("export", append(flags, more...)...).Exited(status)
		if !strings.Contains(c.Log("root-0"), `msg="export job" node=root-0 outcome=`+outcome) {
			t.Fatalf("the root has logged no job that ended as %s", outcome)
		}
		if jobs++; c.Metric("root-0", "sluice_export_jobs_total") != jobs {
			t.Errorf("the job that ended as %s is not counted once", outcome)
		}
	}
	lastSuccess := func() float64 { return c.Metric("root-0", "sluice_export_job_last_success_timestamp_seconds") }
	export(1, "rejected", "--min-samples", "2")
	export(0, "complete", "--name", "night")
	succeeded := lastSuccess()

	c.Kill("storage-0-a")
	c.Kill("storage-0-b")
	export(1, "shard_unavailable", "--name", "night", "--shard-wait", "100ms", "--split-after=0", "--parallel", "2")
	export(3, "partial", "--name", "night", "--shard-wait", "100ms", "--allow-partial")
	if succeeded == 0 || lastSuccess() != succeeded {
		t.Errorf("the last success was at %f, and after two failures at %f", succeeded, lastSuccess())
	}
}
