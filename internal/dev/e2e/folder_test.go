package e2e_test

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// requireSamples exports all of the metric kw, and checks how many samples it has.
func requireSamples(t *testing.T, c *e2e.Cluster, want string) {
	t.Helper()
	c.Sluice("export", "--match", "kw", "--all-time", "--format", "none").Exited(0, `"samples":`+want+",")
}

func startEach(c *e2e.Cluster) {
	for _, n := range c.State().Nodes {
		c.Start(n.Name)
	}
	c.AwaitReady()
}

func TestUpMovesAClusterWhosePortsWereTaken(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, tiny()...)
	c.Save(e2e.Samples{{Name: "kw", Time: 1000}: 1})
	c.Down()
	for _, n := range c.State().Nodes {
		e2e.Eventually(t, func() error {
			stranger, err := net.Listen("tcp", strings.TrimPrefix(n.URL, "http://"))
			if err == nil {
				t.Cleanup(func() { stranger.Close() })
			}
			return err
		})
	}
	e2e.Run(t, "up", "--dir", c.Dir).Exited(0, "root-0 has moved")
	c.URL = c.State().URL
	c.Save(e2e.Samples{{Name: "kw", Time: 2000}: 2})
	requireSamples(t, c, "2")
}

func TestAFailedUpMovesNoNode(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, tiny()...)
	c.Down()
	e2e.Eventually(t, func() error {
		stranger, err := net.Listen("tcp", strings.TrimPrefix(c.URL, "http://"))
		if err == nil {
			t.Cleanup(func() { stranger.Close() })
		}
		return err
	})
	before, err := os.ReadFile(c.TopologyFile())
	must(t, err)
	disk := c.Node("storage-0-a").DataDir
	must(t, os.RemoveAll(disk))
	must(t, os.WriteFile(disk, nil, 0o644))
	e2e.Run(t, "up", "--dir", c.Dir).Exited(1, "root-0 has moved", "storage-0-a exited")
	after, err := os.ReadFile(c.TopologyFile())
	must(t, err)
	if url := c.State().URL; string(after) != string(before) || url != c.URL || c.Node("root-0").URL != url {
		t.Errorf("the root was at %s, and is now at %s, in:\n%s", c.URL, url, after)
	}
}

func TestStartInACopiedFolderLeavesTheOriginalAlone(t *testing.T) {
	t.Parallel()
	original, copied := e2e.Up(t, tiny()...), e2e.New(t)
	original.Save(e2e.Samples{{Name: "kw", Time: 1000}: 1})
	original.Down()
	must(t, os.CopyFS(copied.Dir, os.DirFS(original.Dir)))
	startEach(copied)
	original.Sluice("delete", "--match", "kw", "--all-time", "--yes").Succeeded() // the copy has the same ports
	original.Up()                                                                 // beside the copy
	requireSamples(t, original, "1")
}

func TestUpGoesUpFromWhereALinkLeads(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, tiny()...)
	c.Save(e2e.Samples{{Name: "kw", Time: 1000}: 1})
	c.Down()
	link := filepath.Join(t.TempDir(), "link")
	must(t, os.Symlink(filepath.Join(c.Dir, "logs"), link))
	t.Cleanup(func() { e2e.Run(t, "down", "--dir", filepath.Dir(link)) }) // where a wrong reading would lead
	e2e.Run(t, "up", "--dir", link+"/..").Succeeded()
	requireSamples(t, c, "1")
}

// The node listens before it reads its disk, and a pipe in place of a file there makes that last.
func TestStartWaitsForANodeToOpenItsDisk(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, tiny()...)
	c.Down()
	a, b := c.Node("storage-0-a").DataDir, c.Node("storage-0-b").DataDir
	must(t, os.RemoveAll(a))
	must(t, os.Rename(b, a))
	record := filepath.Join(a, "lineage.json")
	must(t, os.Remove(record))
	must(t, syscall.Mkfifo(record, 0o600))
	go func() {
		if pipe, err := os.OpenFile(record, os.O_WRONLY, 0); err == nil {
			time.Sleep(time.Second)
			pipe.Close()
		}
	}()
	e2e.Run(t, "start", "--dir", c.Dir, "storage-0-a").Exited(1, "storage-0-a exited", "replica")
}
