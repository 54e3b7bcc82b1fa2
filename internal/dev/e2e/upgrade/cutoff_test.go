package upgrade_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestQueriesReachPastTheCutoffAtEachStageOfAnUpgrade(t *testing.T) {
	t.Parallel()
	old := e2e.Release(t, e2e.LastRelease)
	c := e2e.UpRelease(t, e2e.LastRelease,
		"--shards", "2", "--leaves", "0", "--mids", "0", "--storage-memory", "64MiB", "--retention", "30d")
	now := time.Now().UnixMilli()
	c.Save(e2e.Samples{{Name: "m", Time: now - 5*day}: 3, {Name: "m", Time: now - 4*day}: 4})
	e2e.Eventually(t, func() error {
		if !strings.Contains(c.ExportFrom(now-40*day).Stderr, "the earliest start is") {
			return errors.New("there is no cutoff")
		}
		return nil
	})
	const query = "sum_over_time(m[1y])"
	export := []string{"export", "--server", c.URL, "--query", query, "--step", "1d", "--day", "yesterday"}
	check := func() {
		t.Helper()
		answers := []string{
			e2e.Run(t, export...).Succeeded().Stdout,
			e2e.Finish(t, exec.Command(old, export...)).Succeeded().Stdout,
		}
		for _, answer := range answers {
			if !strings.Contains(answer, "[7]") {
				t.Errorf("the export is %s", answer)
			}
		}
		if answer := e2e.Post(t, c.URL+"/api/v1/query?query="+url.QueryEscape(query), nil, nil).Text; !strings.Contains(answer, `"7"`) {
			t.Errorf("the answer is %s", answer)
		}
		c.Sluice("export", "--match", "m", "--all-time").Exited(0, "have expired, and are skipped")
	}
	check()
	c.Restart(root)
	c.AwaitReady()
	check()
}

// upWithRetention starts the last release with old samples, and returns a function that makes one shard expire them.
func upWithRetention(t *testing.T) (_ *e2e.Cluster, retain func(shard int)) {
	c := e2e.UpRelease(t, e2e.LastRelease,
		"--shards", "2", "--leaves", "0", "--mids", "0", "--storage-memory", "64MiB", "--synthetic-series", "10")
	now, samples := time.Now().UnixMilli(), e2e.Samples{}
	for i := range 10 {
		samples[e2e.Point{Name: fmt.Sprint("m", i), Time: now - 9*day}] = 1
		samples[e2e.Point{Name: fmt.Sprint("m", i), Time: now - day}] = 2
	}
	c.Save(samples)
	topology, err := os.ReadFile(c.TopologyFile())
	if err == nil {
		err = os.WriteFile(c.TopologyFile(), bytes.Replace(topology, []byte("{"), []byte(`{"retention":"3d",`), 1), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return c, func(shard int) {
		for _, replica := range "abc" {
			c.Restart(fmt.Sprintf("storage-%d-%c", shard, replica))
			c.AwaitReady()
		}
		e2e.Eventually(t, func() error {
			out := c.Sluice("export", "--match", "none", "--start", "2001-01-01", "--end", "2001-01-02", "--shards", fmt.Sprint(shard))
			if !strings.Contains(out.Stderr, "the earliest start is") {
				return errors.New(out.Stderr)
			}
			return nil
		})
	}
}

func TestOneShardsCutoffCutsNoExportBehindARootOfTheLastRelease(t *testing.T) {
	t.Parallel()
	c, retain := upWithRetention(t)
	const meters = `{__name__=~"m[0-9]"}`
	var terms []string // since a function drops the names that tell the series apart
	for i := range 10 {
		terms = append(terms, fmt.Sprintf("sum_over_time(m%d[30d])", i))
	}
	jobs := [][]string{
		{"--query", strings.Join(terms, " + "), "--step", "1d", "--day", "today"},
		{"--match", meters, "--all-time"},
		{"--match", meters, "--all-time", "--step", "1d", "--agg", "sum"},
		{"--match", "*", "--start", "0", "--end", "yesterday", "--format", "none"},
	}
	retain(0)
	for _, job := range jobs {
		c.Sluice("export", job...).Exited(1, "others keep samples")
	}
	retain(1)
	for _, job := range jobs {
		c.Sluice("export", job...).Succeeded()
	}
}
