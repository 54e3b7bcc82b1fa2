package importer

import (
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/format/files"
)

func withoutHistory(m *files.Manifest) { m.History = nil }

// The same two files come from a right clock and a sample that was written late, so only the operator can tell.
func TestAWrongClockDoesNotOrderBackupsOfEarlierReleases(t *testing.T) {
	const before, after = "a@1=1 b@1=1", "a@1=1"
	for name, changes := range map[string][2]change{
		"both are old":       {withoutHistory, withoutHistory},
		"the earlier is old": {withoutHistory, idleAt(5)},
		"the later is old":   {idleAt(5), withoutHistory},
		"of two clusters":    {withoutHistory, all(withoutHistory, ofCluster("new"))},
	} {
		t.Run(name, func(t *testing.T) {
			beforeDeletion, afterDeletion := exported(t, 20, before, changes[0]), exported(t, 10, after, changes[1])
			cfg := Config{Paths: []string{beforeDeletion, afterDeletion}}
			for _, cfg.Lost = range []string{Fail, Skip} {
				requireAsks(t, cfg, beforeDeletion, "which of the two is the later", "--in-order")
			}
			cfg.InOrder, cfg.Lost = true, Fail
			requireAsks(t, cfg, beforeDeletion, "--lost skip") // it may be a loss
			cfg.Lost = Skip
			if got, _ := restored(t, cfg); got != after {
				t.Errorf("in order, got %s", got)
			}
			if got, _ := restored(t, Config{Paths: []string{afterDeletion, beforeDeletion}, InOrder: true}); got != before {
				t.Errorf("in the other order, got %s", got)
			}
		})
	}
}

func TestBackupsThatAgreeNeedNoOrder(t *testing.T) {
	if _, _, err := DryRun(t.Context(), Config{Paths: []string{
		exported(t, 10, "a@1=1", withoutHistory), exported(t, 20, "a@1=1", withoutHistory),
	}}); err != nil {
		t.Error(err)
	}
}

func TestAStatedOrderMustFitTheLogs(t *testing.T) {
	paths := []string{exported(t, 20, "a@1=1", idleAt(6)), exported(t, 10, "a@1=1 b@1=1", idleAt(5))}
	requireAsks(t, Config{Paths: paths, InOrder: true, Lost: Skip}, "--in-order", "show it to be the later")
}

// A week's full backup and a day's have the same samples. Neither shows that a third, which lacks one, is older.
func TestTwoBackupsThatAgreeDoNotHideAThirdThatDiffers(t *testing.T) {
	const before = "a@1=1 b@1=1"
	full, daily := exported(t, 10, before, withoutHistory), exported(t, 20, before, withoutHistory)
	afterDeletion := exported(t, 30, "a@1=1", withoutHistory)
	cfg := Config{Paths: []string{full, daily, afterDeletion}}
	for _, cfg.Lost = range []string{Fail, Skip} {
		requireAsks(t, cfg, afterDeletion+" lacks 1 of its samples", "--in-order")
	}
	cfg.Lost = Restore
	if got, _ := restored(t, cfg); !strings.Contains(got, "b@1=1") {
		t.Errorf("with --lost restore, got %s", got)
	}
}
