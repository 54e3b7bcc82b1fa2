// Package priority_test checks when real exports yield, and that they still end with the right answer.
// How fast they go is for package inflight's simulation and the benchmark.
package priority_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestMain(m *testing.M) { e2e.Main(m) }

const (
	series = "4000000"
	rate   = "sluice_large_result_rate_bytes"
	// exporter takes no writes, and no other query.
	exporter = "root-1"
)

func up(t *testing.T) *e2e.Cluster {
	return e2e.Up(t, "--shards", "2", "--leaves", "1", "--mids", "0", "--roots", "2", "--synthetic-series", series)
}

// startEndlessExport returns once an export that would take minutes has become large.
func startEndlessExport(t *testing.T, c *e2e.Cluster) {
	cmd := e2e.Command(t, "export", "--server", c.Node(exporter).URL, "--match", `{source="synthetic"}`,
		"--start", "2026-01-01", "--end", "2026-12-31", "--format", "native")
	out, err := cmd.StdoutPipe()
	if err = errors.Join(err, cmd.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() }) // the test's context has killed it
	if _, err := io.CopyN(io.Discard, out, 16<<20); err != nil {
		t.Fatal(err)
	}
	go func() { _, _ = bufio.NewReader(out).WriteTo(io.Discard) }()
}

func isHeld(t *testing.T, c *e2e.Cluster) bool {
	var state status.Cluster
	if err := json.Unmarshal([]byte(c.Sluice("status", "--json").Succeeded().Stdout), &state); err != nil {
		t.Fatal(err)
	}
	for _, q := range state.Queries {
		if q.Server == exporter && q.WaitsFor == "priority" {
			return true
		}
	}
	return false
}

// saveLate makes a write that the storage nodes hold up for a time.
func saveLate(t *testing.T, c *e2e.Cluster, delay time.Duration) {
	var resuming sync.WaitGroup
	defer resuming.Wait()
	for _, node := range c.State().Nodes {
		if node.Role == topology.Storage {
			c.Pause(node.Name)
			resuming.Go(func() {
				time.Sleep(delay)
				if err := c.TrySignal(node.Name, syscall.SIGCONT); err != nil {
					t.Error(err)
				}
			})
		}
	}
	c.Save(e2e.Samples{{Name: "up", Time: delay.Milliseconds()}: 1})
}

func TestAnExportYieldsWhileTheWritesOfAnotherServerAreLate(t *testing.T) {
	t.Parallel()
	c := up(t)
	for at := range int64(20) {
		c.Save(e2e.Samples{{Name: "up", Time: at}: 1})
	}
	startEndlessExport(t, c)
	awaitFullSpeed := func() {
		e2e.Eventually(t, func() error {
			if limit := c.Metric(exporter, rate); limit != 0 || isHeld(t, c) {
				return fmt.Errorf("alone, the export is held to %v bytes a second", limit)
			}
			return nil
		})
	}
	awaitFullSpeed()
	var delay time.Duration
	e2e.Eventually(t, func() error {
		delay += 30 * time.Millisecond
		if saveLate(t, c, delay); c.Metric(exporter, rate) == 0 || !isHeld(t, c) {
			return errors.New("the export does not yield")
		}
		return nil
	})
	awaitFullSpeed()
}

func TestElectionsAreNoReasonToYield(t *testing.T) {
	t.Parallel()
	c := up(t)
	startEndlessExport(t, c)
	for _, name := range []string{"storage-0-a", "storage-0-b", "storage-0-c"} { // one of them leads
		c.Stop(name)
		c.Start(name)
		c.AwaitReady(name)
		if limit := c.Metric(exporter, rate); limit != 0 {
			t.Fatalf("after the restart of %s, the export is held to %v bytes a second", name, limit)
		}
	}
}

func TestAnExportEndsBesideWritesAndAFrozenReplica(t *testing.T) {
	t.Parallel()
	c := up(t)
	query := []string{"--match", `{plan="p07"}`, "--day", "2026-01-05"}
	want := e2e.Run(t, append([]string{"reference", "--synthetic-series", series}, query...)...).Succeeded().Stdout
	c.Pause("storage-0-a")
	c.Save(e2e.Samples{{Name: "a", Time: 0}: 1, {Name: "b", Time: 0}: 1, {Name: "c", Time: 0}: 1})

	ended := make(chan e2e.Outcome, 1)
	export := e2e.Command(t, append([]string{"export", "--server", c.Node(exporter).URL, "--format", "none"}, query...)...)
	go func() { ended <- e2e.Finish(t, export) }()
	for at := int64(1); len(ended) == 0; at++ {
		c.Save(e2e.Samples{{Name: "a", Time: at}: 1, {Name: "b", Time: at}: 1, {Name: "c", Time: at}: 1})
	}
	if got := (<-ended).Succeeded().LastLine(); got != strings.TrimSpace(want) {
		t.Errorf("the export ends with %s, want %s", got, want)
	}
}
