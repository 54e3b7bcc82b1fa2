package e2e_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// moveDisks copies a stopped cluster's disks out of its folder, and names the copies in its topology.
func moveDisks(t *testing.T, c *e2e.Cluster) {
	t.Helper()
	edited, err := topology.Load(c.TopologyFile())
	must(t, err)
	for _, n := range edited.Replicas(0) {
		larger := filepath.Join(t.TempDir(), n.Name)
		must(t, os.CopyFS(larger, os.DirFS(n.DataDir)))
		n.DataDir = larger
	}
	must(t, edited.Save(c.TopologyFile()))
}

func copyOf(t *testing.T, c *e2e.Cluster) *e2e.Cluster {
	t.Helper()
	copied := e2e.New(t)
	must(t, os.CopyFS(copied.Dir, os.DirFS(c.Dir)))
	return copied
}

// withOutsideDisks returns a stopped cluster that has one sample.
func withOutsideDisks(t *testing.T) *e2e.Cluster {
	t.Helper()
	c := e2e.Up(t, tiny()...)
	c.Save(e2e.Samples{{Name: "kw", Time: 1000}: 1})
	c.Down()
	moveDisks(t, c)
	return c
}

func upWithTopology(c *e2e.Cluster) { c.Up("--topology", c.TopologyFile(), "--host", "127.0.0.1") }

func requireRefusal(t *testing.T, c *e2e.Cluster) {
	t.Helper()
	advice := "--topology " + c.TopologyFile() + " --host 127.0.0.1"
	e2e.Run(t, "up", "--dir", c.Dir).Exited(1, "lies outside", advice)
	e2e.Run(t, "start", "--dir", c.Dir, "storage-0-a").Exited(1, "lies outside", advice)
}

func TestOutsideDisksNeedTheTopologyAtEachStart(t *testing.T) {
	t.Parallel()
	c := withOutsideDisks(t)
	requireRefusal(t, c)
	upWithTopology(c)
	c.Restart("storage-0-a")
	c.Save(e2e.Samples{{Name: "kw", Time: 2000}: 2})
	c.Down()
	requireRefusal(t, c)
	requireRefusal(t, copyOf(t, c))
	upWithTopology(c)
	requireSamples(t, c, "2")
}

func TestADiskBehindALinkIsOutside(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, tiny()...)
	c.Down()
	disk, elsewhere := c.Node("storage-0-b").DataDir, filepath.Join(t.TempDir(), "disk")
	must(t, os.Rename(disk, elsewhere))
	must(t, os.Symlink(elsewhere, disk))
	requireRefusal(t, c)
}

func TestACopyWithoutTheRecordOfItsLastStartIsStillACopy(t *testing.T) {
	t.Parallel()
	original := e2e.Up(t, tiny()...)
	original.Down()
	copied := copyOf(t, original)
	must(t, os.Remove(filepath.Join(copied.Dir, "cluster.json")))
	e2e.Run(t, "up", "--dir", copied.Dir).Exited(1, "lies outside")
}

func TestACopyOfACopyThatHasNeverRunIsRefused(t *testing.T) {
	t.Parallel()
	first := copyOf(t, withOutsideDisks(t))
	moveDisks(t, first)
	second := copyOf(t, first)
	upWithTopology(first)
	first.Down()
	requireRefusal(t, second)
}

func TestACopyThatTakesItsOriginalsNameIsRefused(t *testing.T) {
	t.Parallel()
	original := withOutsideDisks(t)
	copied := copyOf(t, original)
	must(t, os.Rename(original.Dir, filepath.Join(t.TempDir(), "moved")))
	must(t, os.Rename(copied.Dir, original.Dir))
	requireRefusal(t, original)
}

// The copy is made while the original runs, so it has the same token at first.
func TestACopysRootCannotReachTheOriginalsNodes(t *testing.T) {
	t.Parallel()
	original, copied := e2e.Up(t, tiny()...), e2e.New(t)
	original.Save(e2e.Samples{{Name: "kw", Time: 1000}: 1})
	for _, name := range []string{"topology.json", "cluster.json", "operator.token"} {
		must(t, os.WriteFile(filepath.Join(copied.Dir, name), readFile(t, original.Dir, name), 0o600))
	}
	original.Stop("root-0")
	copied.Start("root-0")
	original.Sluice("delete", "--match", "kw", "--all-time", "--yes", "--retry-for", "1s").Exited(1)
	if text := original.Sluice("status").Stdout; !strings.Contains(text, "links only to those that have the token") {
		t.Errorf("the copy's root sees:\n%s", text)
	}
	copied.Down()
	original.Start("root-0")
	requireSamples(t, original, "1")
}

func TestAScriptNeedsItsClustersToken(t *testing.T) {
	t.Parallel()
	c, other := e2e.Up(t, tiny()...), e2e.Up(t, tiny()...)
	c.Save(e2e.Samples{{Name: "kw", Time: 1000}: 1})
	deleteWith := func(token []byte) int {
		r, err := http.NewRequest(http.MethodPost, c.URL+"/api/v1/admin/tsdb/delete_series?match[]=kw", nil)
		must(t, err)
		r.Header.Set("Sluice-Operator-Token", strings.TrimSpace(string(token)))
		response, err := e2e.WithTickets{RoundTripper: http.DefaultTransport}.RoundTrip(r)
		must(t, err)
		must(t, response.Body.Close())
		return response.StatusCode
	}
	if none, others := deleteWith(nil), deleteWith(readFile(t, other.Dir, "operator.token")); none != 401 || others != 401 {
		t.Errorf("no token gets %d, and another cluster's %d", none, others)
	}
	requireSamples(t, c, "1")
	if status := deleteWith(readFile(t, c.Dir, "operator.token")); status != http.StatusNoContent {
		t.Errorf("its own gets %d", status)
	}
}
