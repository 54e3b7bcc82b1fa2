package nightly_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/files"
)

// The sparse meter comes first, so only the run that is killed reads it, and none of that run's streams ends.
func TestAResumedExportKeepsTheWarningsOfTheFirstRun(t *testing.T) {
	t.Parallel()
	c := upNoisy(t, "8000", "--memory", "128MiB")
	meter := e2e.Samples{}
	for at := int64(midnight); at < midnight+day; at += 15 * 60_000 {
		meter = meter.With(sample("a", at))
	}
	c.Save(meter)
	out := filepath.Join(t.TempDir(), "out.native")
	job := generated("--match", "a", "--step", "1m", "--out", out, "--resume")
	url, stalled := stallAfter(t, c, 600_000)
	first := e2e.Command(t, slices.Concat([]string{"export", "--server", url}, job)...)
	must(t, first.Start())
	<-stalled
	e2e.Eventually(t, func() error {
		text, err := os.ReadFile(filepath.Join(out+".partial", "_checkpoint.json"))
		if err == nil && !strings.Contains(string(text), `"crc"`) {
			err = os.ErrNotExist
		}
		return err
	})
	must(t, first.Process.Kill())
	_ = first.Wait() // it was killed

	resumed := c.Sluice("export", job...).Exited(0, "going on after")
	manifest, err := files.LoadManifest(files.ManifestPath(out))
	must(t, err)
	if !strings.Contains(resumed.Stderr, "--lookback") || !strings.Contains(strings.Join(manifest.Warnings, " "), "--lookback") {
		t.Errorf("the manifest has %q after:\n%s", manifest.Warnings, resumed.Stderr)
	}
}
