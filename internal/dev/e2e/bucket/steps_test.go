package bucket_test

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// A task computes these steps itself, from the stored samples. One of 64 MiB has small batches.
func TestStepsInTheClusterEqualTheReference(t *testing.T) {
	for _, memory := range []string{"2GiB", "64MiB"} {
		t.Run(memory, func(t *testing.T) {
			r := newRig(t, "--synthetic-series", "3000", "--memory", memory)
			for i, steps := range []string{"--step 1m --tz Europe/Oslo", "--step 7m --lookback 10m", "--step 15m --agg avg", "--step 1h --agg last"} {
				flags := strings.Fields(steps)
				r.exports(r.reference("3000", flags...), r.night("2027-01-03", fmt.Sprint("night", i), append(flags, "--in-cluster", "--parallel", "2")...)...)
			}
		})
	}
}

// The first steps of the oldest day look back to a sample that the replicas still have, but hide.
func TestStepsInTheClusterLookBackToNothingExpired(t *testing.T) {
	r, samples := newRig(t), e2e.Samples{}
	oldest := time.Now().UTC().Truncate(24*time.Hour).AddDate(0, 0, -3)
	for i := range 10 {
		for _, at := range []time.Duration{-time.Second, 12 * time.Hour} {
			samples[e2e.Point{Name: fmt.Sprint("meter", i), Time: oldest.Add(at).UnixMilli()}] = 1
		}
	}
	r.Save(samples)
	job := []string{"export", "--match", `{__name__=~"meter.+"}`, "--step", "1m", "--day", oldest.Format(time.DateOnly)}
	inCluster := func(out string) []string { return slices.Concat(job, []string{"--in-cluster", "--out", r.url(out)}) }
	r.run(inCluster("all")...).Exited(0, `"samples":100,`)

	text, err := os.ReadFile(r.TopologyFile())
	must(t, err)
	must(t, os.WriteFile(r.TopologyFile(), bytes.Replace(text, []byte("{"), []byte(`{"retention":"3d",`), 1), 0o644))
	for _, name := range []string{"storage-0-a", "storage-0-b", "storage-0-c", "storage-1-a", "storage-1-b", "storage-1-c"} {
		r.Stop(name)
		r.Start(name)
		r.AwaitReady()
	}
	var want string
	e2e.Eventually(t, func() error {
		if want = r.run(append(job, "--format", "none")...).LastLine(); !strings.Contains(want, `"samples":50,`) {
			return fmt.Errorf("through the root, the export ends with %s", want)
		}
		return nil
	})
	r.exports(want, inCluster("kept")...)
}
