// Package releases_test opens what the binaries of every release have stored: disks, backups, and unfinished exports.
// The archives in testdata are never written again. A new release adds its own:
//
//	go test ./internal/dev/e2e/releases -run Record -record COMMIT
package releases_test

import (
	"bytes"
	"flag"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }

var record = flag.String("record", "", "have the binary of this `commit` write its archives")

// A release is named by its commit.
type release string

const (
	first   release = "dc8c9cd"
	second  release = "a9136c6"  // adds the replicated log, deletions and replacements
	third   release = "3d8839f"  // adds buckets
	fourth  release = "fd531f7c" // adds withdrawals in the log
	fifth   release = "cbf88cf3" // adds the map
	sixth   release = "94bc2de8" // adds every leap, and a store's branch
	seventh release = "cb4f9845" // adds sites, notaries, workers and computed values
)

var releases = []release{first, second, third, fourth, fifth, sixth, seventh}

// since returns r and the releases after it.
func since(r release) []release { return releases[slices.Index(releases, r):] }

func (r release) isSince(other release) bool { return slices.Contains(since(other), r) }

func (r release) archive(name string) string {
	return filepath.Join("testdata", string(r), name+".tar.gz")
}

// forEach runs a test for the oldest release that has an archive, and for those after it.
func forEach(t *testing.T, oldest release, test func(*testing.T, release)) {
	t.Parallel()
	for _, r := range since(oldest) {
		t.Run(string(r), func(t *testing.T) { t.Parallel(); test(t, r) })
	}
}

// recording returns the release to record, if it is not older than the one given. The harness then runs its binary.
func recording(t *testing.T, oldest release) release {
	r := release(*record)
	if !r.isSince(oldest) {
		t.Skipf("it needs -record, with %s or a later release", oldest)
	}
	t.Setenv("SLUICE_TEST_PROGRAM", e2e.Release(t, string(r)))
	return r
}

// recordedDir stands for the cluster's folder in a recorded topology.
const recordedDir = "/cluster"

// pack keeps a stopped cluster's topology and disks, and what its query servers have recorded of their writes.
func (r release) pack(t *testing.T, name string, c *e2e.Cluster) {
	topology := read(t, c.TopologyFile())
	must(t, os.WriteFile(c.TopologyFile(), bytes.ReplaceAll(topology, []byte(c.Dir), []byte(recordedDir)), 0o644))
	members, err := fs.Glob(os.DirFS(c.Dir), "*.confirmed.json")
	must(t, err)
	members = append(members, filepath.Base(c.TopologyFile()))
	for _, node := range c.State().Nodes {
		if node.DataDir != "" {
			members = append(members, node.Name)
			blankReserves(t, node.DataDir)
		}
	}
	r.packFiles(t, name, c.Dir, members...)
	must(t, os.WriteFile(c.TopologyFile(), topology, 0o644))
}

// blankReserves zeroes the files that only hold room on a disk. Their random bytes would be most of an archive.
func blankReserves(t *testing.T, dataDir string) {
	reserves, err := filepath.Glob(filepath.Join(dataDir, "*", "RESERVE*"))
	must(t, err)
	for _, path := range reserves {
		must(t, os.WriteFile(path, make([]byte, len(read(t, path))), 0o644))
	}
}

func (r release) packFiles(t *testing.T, name, dir string, members ...string) {
	must(t, os.MkdirAll(filepath.Dir(r.archive(name)), 0o755))
	e2e.Finish(t, exec.Command("tar", append([]string{"-czf", r.archive(name), "-C", dir}, members...)...)).Succeeded()
}

// unpack returns the cluster that pack has kept, still stopped.
func (r release) unpack(t *testing.T, name string) *e2e.Cluster {
	c := e2e.New(t)
	r.unpackFiles(t, name, c.Dir)
	topology := bytes.ReplaceAll(read(t, c.TopologyFile()), []byte(recordedDir+"/"), []byte(c.Dir+"/"))
	// Another test may have claimed the recorded ports.
	topology = regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllFunc(topology, func([]byte) []byte { return []byte(e2e.FreeAddress(t)) })
	must(t, os.WriteFile(c.TopologyFile(), topology, 0o644))
	return c
}

func (r release) unpackFiles(t *testing.T, name, dir string) {
	e2e.Finish(t, exec.Command("tar", "--no-same-owner", "--touch", "-xzf", r.archive(name), "-C", dir)).Succeeded()
}

const (
	day     int64 = 24 * 60 * 60 * 1000
	newYear int64 = 1767225600000
	allTime       = -400 * day
)

func batch(n int64) e2e.Samples { return e2e.Interleaved(n, 12, 200, 200) }

func upSmall(t *testing.T, shards string, more ...string) *e2e.Cluster {
	return e2e.Up(t, append([]string{"--shards", shards, "--leaves", "0", "--mids", "0", "--storage-memory", "64MiB"}, more...)...)
}

func requireStatus(t *testing.T, reply e2e.Reply, status int) {
	t.Helper()
	if reply.Status != status {
		t.Fatalf("got %d %s, want %s", reply.Status, reply.Text, http.StatusText(status))
	}
}

func read(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	must(t, err)
	return content
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
