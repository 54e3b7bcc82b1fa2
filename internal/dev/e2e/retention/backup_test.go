package retention_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestABackupLacksNothingThatAShardStillKeeps(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "0", "--mids", "0")
	saved := e2e.Samples{}
	for name := range strings.FieldsSeq("a b c d e f g h i j") {
		for n := range 20 {
			saved[e2e.Point{Name: name, Time: daysAgo(n + 1)}] = 1
		}
	}
	c.Save(saved.With(e2e.Samples{{Name: "recent", Time: daysAgo(0)}: 1}))
	setRetention(t, c, "3d")
	restart(c, replicas...) // those of the first shard
	e2e.Eventually(t, func() error {
		if earliestStart(t, c) == nil {
			return errors.New("there is no cutoff")
		}
		return nil
	})
	backup := []string{"--match", "*", "--all-time", "--out", filepath.Join(t.TempDir(), "full.native")}
	c.Sluice("export", backup...).Exited(1, "others keep samples")
	if left, err := os.ReadDir(filepath.Dir(backup[len(backup)-1])); err != nil || len(left) > 0 {
		t.Errorf("the export has left %v, %v", left, err)
	}
	if out := c.Sluice("export", "--match", "*", "--all-time").Exited(1, "others keep samples"); strings.Contains(out.Stdout, "values") {
		t.Error("the export to a pipe has samples")
	}
	c.Sluice("export", "--match", "recent", "--all-time").Succeeded()

	setRetention(t, c, "4d") // a day apart, as around midnight
	restart(c, "storage-1-a", "storage-1-b", "storage-1-c")
	e2e.Eventually(t, func() error {
		if out := c.Sluice("export", backup...); out.Status != 0 {
			return errors.New(out.Stderr)
		}
		return nil
	})
}
