// Package priority_test checks when real exports yield, and that they still end with the right answer.
// How fast they go is for the benchmark.
package priority_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

const (
	series   = "4000000"
	yielding = "sluice_yielding"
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

func TestAnExportYieldsWhileAnotherServerHasWritesOrSmallQueries(t *testing.T) {
	t.Parallel()
	c := up(t)
	startEndlessExport(t, c)
	for _, foreground := range []func(){
		func() { c.Save(e2e.Samples{{Name: "up", Time: time.Now().UnixMilli()}: 1}) },
		func() {
			c.Sluice("export", "--match", "up", "--day", "2026-01-05", "--format", "none", "--parallel", "1")
		},
	} {
		awaitYielding(t, c, 0, func() {})
		awaitYielding(t, c, 1, foreground)
	}
	awaitYielding(t, c, 0, func() {})
}

// awaitYielding repeats an action until the exporter, and the leaf below it, have the wanted gauge.
func awaitYielding(t *testing.T, c *e2e.Cluster, want float64, action func()) {
	t.Helper()
	e2e.Eventually(t, func() error {
		action()
		if root, leaf := c.Metric(exporter, yielding), c.Metric("leaf-0", yielding); root != want || leaf != want {
			return fmt.Errorf("%s is %v on the root and %v on the leaf, want %v", yielding, root, leaf, want)
		}
		return nil
	})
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
