package bucket_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestEveryKindOfExportNamesAnOverride(t *testing.T) {
	const named = "an override has accepted a loss on shards [0 1]"
	r := newRig(t)
	storage := []string{"storage-0-a", "storage-0-b", "storage-0-c", "storage-1-a", "storage-1-b", "storage-1-c"}
	for _, name := range storage {
		r.Kill(name)
		r.Wipe(name)
	}
	for _, name := range storage {
		r.Start(name)
	}
	e2e.Eventually(t, func() error { // each shard takes it once its replicas have met
		r.Sluice("override", "--all", "--accept-data-loss")
		if o := r.run("export", "--match", "a", "--all-time", "--min-series", "0", "--min-samples", "0", "--shard-wait", "1s", "--retry-for", "1s"); o.Status != 3 {
			return errors.New(o.Stderr)
		}
		return nil
	})
	const day = 1578009600000 // before any override
	r.Save(e2e.Samples{{Name: "a", Time: day}: 2, {Name: "b", Time: day}: 3})

	for _, match := range []string{"a", "lost"} {
		dir := t.TempDir()
		for _, flags := range [][]string{
			{"--format", "none"},
			{"--out", filepath.Join(dir, "steps.csv"), "--step", "1h", "--quiet"},
			{"--out", filepath.Join(dir, "folder"), "--split-after=0", "--parallel", "3"},
			{"--out", r.url(match + "-client")},
			{"--out", r.url(match + "-cluster"), "--in-cluster"},
		} {
			args := []string{"export", "--match", match, "--day", "2020-01-03", "--min-series", "0", "--min-samples", "0"}
			if said := r.run(slices.Concat(args, flags)...).Exited(3).Stderr; strings.Count(said, named) != 1 {
				t.Errorf("an export of %s with %q says %s", match, flags, said)
			}
		}
		manifests, _ := filepath.Glob(filepath.Join(dir, "folder", "*manifest*"))
		for _, path := range []string{filepath.Join(dir, "steps.csv.manifest.json"), manifests[0]} {
			if manifest, err := os.ReadFile(path); !strings.Contains(string(manifest), named) {
				t.Errorf("%s is %s, %v", path, manifest, err)
			}
		}
	}
}
