package backup_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/files"
)

func TestAClientsClockDoesNotOrderBackups(t *testing.T) {
	t.Parallel()
	o, kept := newOperator(t, "--shards", "2"), sample("a", today()-day)
	o.old.Save(kept.With(sample("b", today()-day)))
	o.run(full, o.old).Succeeded()
	o.delete("b", today()-day)
	o.old.Down() // a restart is no loss
	o.old.Up()
	o.run(full, o.old).Succeeded()
	path := files.ManifestPath(o.backups()[1])
	m, err := files.LoadManifest(path)
	if err != nil {
		t.Fatal(err)
	}
	m.Began, m.Finished, m.BeganMillis = m.Began.Add(-time.Hour), m.Finished.Add(-time.Hour), m.BeganMillis-time.Hour.Milliseconds()
	if err := m.Save(path); err != nil {
		t.Fatal(err)
	}
	restored := up(t)
	o.run(restore, restored).Succeeded()
	restored.RequireHolds(0, kept)
}

func TestABackupOfDisksThatWereRolledBackSupersedesNothingThatWasLost(t *testing.T) {
	t.Parallel()
	o, copies := newOperator(t), t.TempDir()
	kept, lost := sample("a", today()-day).With(sample("b", today()-day)), sample("c", today()-day)
	o.old.Save(kept)
	o.old.Down()
	for _, node := range replicasOf(0) {
		if err := os.CopyFS(filepath.Join(copies, node), os.DirFS(o.old.Node(node).DataDir)); err != nil {
			t.Fatal(err)
		}
	}
	o.old.Up()
	o.old.Save(lost)
	o.run(full, o.old).Succeeded()
	o.old.Down()
	for _, node := range replicasOf(0) {
		o.old.Wipe(node)
		if err := os.CopyFS(o.old.Node(node).DataDir, os.DirFS(filepath.Join(copies, node))); err != nil {
			t.Fatal(err)
		}
	}
	o.old.DeleteServerRecords()
	o.old.Up()
	since := sample("d", today()-day) // without a new entry, the restore asks which backup is the later
	o.old.Save(since)
	o.requireAsks(kept.With(lost).With(since))
}

func TestADeletionAfterAMoveStaysAway(t *testing.T) {
	t.Parallel()
	o, kept := newOperator(t), sample("a", today()-day)
	o.old.Save(kept.With(sample("b", today()-day)))
	o.run(full, o.old).Succeeded()
	larger := up(t, "--shards", "2")
	o.run(move, larger).Succeeded()
	o.old = larger
	o.delete("b", today()-day)
	o.run(full, o.old).Succeeded()

	restored := up(t)
	o.shell("sluice import --server $NEW backup", restored).Exited(1, "two clusters", "--lost skip", filepath.Base(o.backups()[1]))
	restored.RequireHolds(0, e2e.Samples{})
	o.shell("sluice import --server $NEW --lost skip backup", restored).Succeeded()
	restored.RequireHolds(0, kept)
}
