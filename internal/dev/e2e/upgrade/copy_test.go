package upgrade_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// copyCluster copies the disks of a stopped cluster, and gives the copy a name and new addresses.
// Its topology file lacks the nodes named, as a first file lacks those that were added later.
func copyCluster(t *testing.T, original *e2e.Cluster, unlisted ...string) *e2e.Cluster {
	c := e2e.New(t)
	file, err := topology.Load(original.TopologyFile())
	must(t, err)
	file.Copy = "test"
	file.Nodes = slices.DeleteFunc(file.Nodes, func(n *topology.Node) bool { return slices.Contains(unlisted, n.Name) })
	for _, n := range file.Nodes {
		if n.Address = e2e.FreeAddress(t); n.DataDir != "" {
			n.DataDir = filepath.Join(c.Dir, n.Name)
			must(t, os.CopyFS(n.DataDir, os.DirFS(original.Node(n.Name).DataDir)))
		}
	}
	must(t, file.Save(c.TopologyFile()))
	return c
}

// A spare has taken the place of a first node, so the map of each copy sends it to the original's spare.
func TestACopyNeverReachesItsOriginalAndUpgradesNodeByNode(t *testing.T) {
	t.Parallel()
	const spare = "spare-0"
	old := e2e.Release(t, e2e.LastRelease)
	upOldRelease := func(c *e2e.Cluster, flags ...string) {
		e2e.Finish(t, exec.Command(old, append([]string{"up", "--dir", c.Dir, "--wait", e2e.Patience.String()}, flags...)...)).Succeeded()
		c.URL = c.State().URL
	}
	original := e2e.UpRelease(t, e2e.LastRelease, "--shards", "1", "--leaves", "0", "--mids", "0", "--workers", "0", "--storage-memory", "64MiB")
	original.Save(batch(0))
	upOldRelease(original, "--add-spares", "1")
	original.Sluice("drain", replicaC).Succeeded()
	original.Down()
	incomplete, complete := copyCluster(t, original, spare), copyCluster(t, original)
	upOldRelease(original)

	t.Log("a copy whose file lacks the spare is refused by it, whichever release that runs")
	awaitRefusal := func(words string) {
		e2e.Eventually(t, func() error {
			if out := incomplete.Sluice("status"); !strings.Contains(out.Stdout, words) {
				return errors.New(out.Stdout + out.Stderr)
			}
			return nil
		})
	}
	incomplete.Up("--wait", "0")
	// A copy of a fleet has its original's credentials, but `sluice up` has drawn another token for this folder.
	token, err := os.ReadFile(filepath.Join(original.Dir, "operator.token"))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(incomplete.Dir, "operator.token"), token, 0o600))
	for _, node := range incomplete.State().Nodes {
		incomplete.Kill(node.Name)
		incomplete.Start(node.Name)
	}
	awaitRefusal(`cannot tell whether it belongs to the copy "test"`)
	original.RestartWith(spare, e2e.Program(t))
	awaitRefusal("has reached the spare-0 of the original cluster")

	t.Log("a copy whose file lists every node serves, and upgrades")
	upOldRelease(complete)
	saved := batch(0)
	for i, name := range []string{root, replicaA, spare, replicaB, replicaC} {
		complete.RestartWith(name, e2e.Program(t))
		more := e2e.Samples{{Name: "only_in_the_copy", Time: newYear + int64(i)}: 1}
		complete.Save(more)
		saved = saved.With(more)
		complete.RequireHolds(allTime, saved)
	}
	original.RequireHolds(allTime, batch(0))
}
