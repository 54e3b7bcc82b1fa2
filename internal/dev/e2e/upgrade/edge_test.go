package upgrade_test

import (
	"fmt"
	"math"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// cb4f9845 stored the excerpt of a day's last hour as a full copy, with a field that this release does not know.
// The disks are made anew in each run, since recorded ones would lose their excerpts once their job had expired.
func TestAnEdgeOfTheSeventhReleaseDoesNotPassForItsDay(t *testing.T) {
	t.Parallel()
	const release, interval = "cb4f9845", 2 * 60 * 1000
	shape := []string{"--shards", "1", "--leaves", "0", "--mids", "0", "--workers", "0"}
	c, samples := e2e.UpRelease(t, release, shape...), e2e.Samples{}
	for at := newYear; at < newYear+2*day; at += interval {
		for meter := range 40 {
			samples[e2e.Point{Name: fmt.Sprint("meter", meter), Time: at}] = math.Sqrt(float64(len(samples))) // which compresses badly
		}
	}
	c.Save(samples)
	c.Down() // which seals them
	e2e.Finish(t, exec.Command(e2e.Release(t, release), "up", "--dir", c.Dir, "--wait", e2e.Patience.String())).Succeeded()
	night := func() string {
		return c.Sluice("export", "--match", "*", "--day", "2026-01-02", "--tz", "Europe/Oslo", "--name", "night", "--format", "none").Succeeded().LastLine()
	}
	want := night()
	for _, name := range []string{replicaA, replicaB, replicaC} {
		e2e.Eventually(t, func() error {
			manifest, err := version.Folder{FS: vfs.Default, Dir: filepath.Join(c.Node(name).DataDir, "store")}.LoadManifest()
			if err != nil {
				return err
			}
			isEdge := func(e *version.Excerpt) bool {
				return strings.HasSuffix(e.Subject, " edge") && e.Form == version.FullCopy
			}
			if !slices.ContainsFunc(manifest.Excerpts, isEdge) {
				return fmt.Errorf("%s has no edge", name)
			}
			return nil
		})
	}

	c.Down()
	c.Up()
	c.RequireHolds(newYear, samples)
	if got := night(); got != want {
		t.Errorf("the night ends with %s, want %s", got, want)
	}
}
