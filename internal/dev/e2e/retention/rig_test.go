// Package retention_test checks, with real processes, that retention deletes only what
// two replicas agree on, and that no sample is dropped without the writer's knowledge.
package retention_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/wrongclock"
	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// wrongClockProgram returns a binary from wrongclock.Build. Set SLUICE_TEST_WRONG_CLOCK_PROGRAM to give one.
var wrongClockProgram func() (string, error)

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "sluice-wrong-clock-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	wrongClockProgram = sync.OnceValues(func() (string, error) {
		if program := os.Getenv("SLUICE_TEST_WRONG_CLOCK_PROGRAM"); program != "" {
			return program, nil
		}
		return wrongclock.Build(context.Background(), dir)
	})
	e2e.Main(m)
}

const (
	day  = 24 * time.Hour
	year = 365 * day
	root = "root-0"
)

var replicas = []string{"storage-0-a", "storage-0-b", "storage-0-c"}

// daysAgo returns the start of a day before today, in milliseconds.
func daysAgo(n int) int64 { return time.Now().Truncate(day).Add(-time.Duration(n) * day).UnixMilli() }

func date(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.DateOnly) }

// history returns the first and the last millisecond of each of the past days, in a few series.
func history(days int) e2e.Samples {
	samples := e2e.Samples{}
	for i := range 8 {
		for n := days; n > 0; n-- {
			name := fmt.Sprint("meter", i)
			samples[e2e.Point{Name: name, Time: daysAgo(n)}] = float64(n)
			samples[e2e.Point{Name: name, Time: daysAgo(n-1) - 1}] = float64(i)
		}
	}
	return samples
}

func from(start int64) func(e2e.Point) bool { return func(p e2e.Point) bool { return p.Time >= start } }

// up starts one shard under one query server.
func up(t *testing.T, flags ...string) *e2e.Cluster {
	t.Helper()
	t.Parallel()
	return e2e.Up(t, append([]string{"--shards", "1", "--leaves", "0", "--mids", "0"}, flags...)...)
}

// restartWithClock restarts a node with its clock ahead.
func restartWithClock(t *testing.T, c *e2e.Cluster, name string, ahead time.Duration) {
	t.Helper()
	program, err := wrongClockProgram()
	must(t, err)
	c.Stop(name)
	start := exec.CommandContext(t.Context(), program, "start", "--dir", c.Dir, name)
	start.Env = append(os.Environ(), wrongclock.Env(ahead))
	e2e.Finish(t, start).Succeeded()
	c.AwaitReady()
}

// setRetention edits the topology file, which nodes read when they start. Empty turns retention off.
func setRetention(t *testing.T, c *e2e.Cluster, retention string) {
	t.Helper()
	text, err := os.ReadFile(c.TopologyFile())
	must(t, err)
	var topology map[string]json.RawMessage
	must(t, json.Unmarshal(text, &topology))
	delete(topology, "retention")
	if retention != "" {
		topology["retention"] = fmt.Appendf(nil, "%q", retention)
	}
	text, err = json.Marshal(topology)
	must(t, err)
	must(t, os.WriteFile(c.TopologyFile(), text, 0o644))
}

// restart restarts nodes in good order, one at a time.
func restart(c *e2e.Cluster, names ...string) {
	for _, name := range names {
		c.Stop(name)
		c.Start(name)
		c.AwaitReady()
	}
}

// awaitCutoff waits until exports from before cutoff are refused, and name it.
func awaitCutoff(t *testing.T, c *e2e.Cluster, cutoff int64) {
	t.Helper()
	e2e.Eventually(t, func() error {
		if got := earliestStart(t, c); got == nil || *got != cutoff {
			return fmt.Errorf("the earliest start is not %s yet", date(cutoff))
		}
		return nil
	})
}

// earliestStart returns what the refusal of an export of all time names, if there is one.
func earliestStart(t *testing.T, c *e2e.Cluster) *int64 {
	t.Helper()
	reply := e2e.Post(t, c.URL+"/api/v1/export?match[]=none&start=0&end=9999-01-01T00:00:00Z", nil, nil)
	for n := range 1000 {
		if reply.Status == http.StatusBadRequest && strings.Contains(reply.Text, "the earliest start is "+date(daysAgo(n))) {
			return new(daysAgo(n))
		}
	}
	return nil
}

func diskBytes(t *testing.T, c *e2e.Cluster, name string) (total int64) {
	t.Helper()
	// A file that goes during the walk takes no space.
	_ = filepath.WalkDir(c.Node(name).DataDir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return fs.SkipDir
		}
		if info, err := entry.Info(); err == nil {
			total += info.Size()
		}
		return nil
	})
	return total
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
