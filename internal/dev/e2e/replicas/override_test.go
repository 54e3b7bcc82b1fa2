package replicas_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

var (
	early = e2e.Samples{{Name: "m", Time: 1}: 1}
	late  = e2e.Samples{{Name: "m", Time: 2}: 2}
)

// awaitBlocked waits until each replica gives reason for its wait.
func awaitBlocked(t *testing.T, c *e2e.Cluster, reason string, names ...string) {
	t.Helper()
	for _, name := range names {
		e2e.Eventually(t, func() error {
			response, err := c.HTTP.Get(c.Node(name).URL + "/-/ready")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			waiting, err := io.ReadAll(response.Body)
			if err == nil && !strings.Contains(string(waiting), reason) {
				err = fmt.Errorf("%s says %q", name, waiting)
			}
			return err
		})
	}
}

// awaitInStep waits until a replica has applied as much as any other.
func awaitInStep(t *testing.T, c *e2e.Cluster, name string) {
	t.Helper()
	e2e.Eventually(t, func() error {
		if slices.ContainsFunc(replicas, func(peer string) bool { return applied(c, peer) > applied(c, name) }) {
			return fmt.Errorf("%s is behind", name)
		}
		return nil
	})
}

// copyDisk copies the disk of a replica that is down, and returns a function that puts the copy back.
func copyDisk(t *testing.T, c *e2e.Cluster, name string) (restore func()) {
	dir, kept := c.Node(name).DataDir, filepath.Join(t.TempDir(), "copy")
	must(t, os.CopyFS(kept, os.DirFS(dir)))
	return func() {
		c.Wipe(name)
		must(t, os.CopyFS(dir, os.DirFS(kept)))
	}
}

func TestTwoOldDisksWithAFenceWaitForTheThird(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--workers", "0", "--shards", "1", "--leaves", "0", "--mids", "0")
	a, b, fenced := replicas[0], replicas[1], replicas[2]
	c.Save(early)
	c.Kill(fenced)
	awaitFence(t, c, fenced)
	c.Kill(a)
	c.Kill(b)
	restoreA, restoreB := copyDisk(t, c, a), copyDisk(t, c, b)
	for _, name := range replicas {
		c.Start(name)
	}
	c.AwaitReady()
	c.Save(late)
	awaitInStep(t, c, fenced)

	c.Down()
	c.DeleteServerRecords() // so that no root remembers the write
	restoreA()
	restoreB()
	for _, name := range []string{"root-0", a, b} {
		c.Start(name)
	}
	awaitBlocked(t, c, "waits for "+fenced, a, b)
	c.AwaitReady("root-0")
	if status, text, err := post(t.Context(), c.URL, of("m", 2, -1)); status != http.StatusServiceUnavailable {
		t.Errorf("a write gets %d %s, %v", status, text, err)
	}
	c.Start(fenced)
	awaitBlocked(t, c, "have empty or old disks", a, b)
	c.Sluice("override", "--all", "--accept-data-loss").Succeeded()
	c.RequireEveryPairHolds(0, early.With(late))
}

func TestInitOnEveryDiskDoesNotPassForAWholeShard(t *testing.T) {
	t.Parallel()
	c := upOneShard(t)
	c.Save(early)
	for _, name := range replicas {
		c.Kill(name)
	}
	for _, name := range replicas {
		c.Wipe(name)
		e2e.Run(t, "init", "--topology", c.TopologyFile(), "--name", name).Succeeded()
		c.Start(name)
	}
	awaitBlocked(t, c, "no log has all that the shard has saved", replicas...)
	c.Sluice("override", "--all", "--accept-data-loss").Succeeded()
	c.AwaitReady()
	c.Save(late)
	c.RequireHolds(0, late)
}

func TestAnOverrideGivesUpNoReplicaThatAnswersTheServer(t *testing.T) {
	t.Parallel()
	c := upOneShard(t)
	a, b, parted := replicas[0], replicas[1], replicas[2]
	board := rewire(t, c, e2e.Program(t))
	c.Save(early)
	board.partOnly(t, c, 1, 'c')
	for _, name := range []string{a, b} {
		c.Kill(name)
	}
	for _, name := range []string{a, b} {
		board.start(t, c, name)
	}
	awaitBlocked(t, c, "waits for "+parted, a, b)
	outcome := c.Sluice("override", "--all", "--accept-data-loss").Exited(1, "nothing was overridden")
	if !strings.Contains(outcome.Stdout, parted+" is running, and is not given up") {
		t.Errorf("the override says:\n%s", outcome.Stdout)
	}
	board.part(nil)
	c.RequireEveryPairHolds(0, early)
	if _, err := os.Stat(filepath.Join(c.Node(parted).DataDir, "overridden")); err == nil {
		t.Errorf("%s has set its disk aside", parted)
	}
}
