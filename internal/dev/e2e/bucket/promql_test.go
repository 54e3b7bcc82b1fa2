package bucket_test

import (
	"strings"
	"testing"
)

// The task takes two thirds of such a server's memory for itself.
func TestATaskLeavesItsQueryRoomOrSaysThatThereIsNone(t *testing.T) {
	r := newRig(t, "--memory", "64MiB", "--synthetic-series", "1200")
	job := func(query string, more ...string) []string {
		return append([]string{"export", "--query", query, "--step", "1m", "--day", "2027-01-03"}, more...)
	}
	// This fits without the task, but not beside it.
	failure := r.run(job(`topk(150, {source="synthetic"})`, "--out", r.url("top"), "--in-cluster")...).Exited(1, "one query may hold")
	if strings.Contains(failure.Stderr, "other queries hold") {
		t.Errorf("an idle server blames other queries:\n%s", failure.Stderr)
	}
	r.run(job(`topk(150, {source="synthetic"})`, "--format", "none")...).Succeeded()
}
