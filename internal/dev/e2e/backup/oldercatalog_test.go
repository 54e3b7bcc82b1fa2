package backup_test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestANewClusterTakesOverFromAnOlderCatalog(t *testing.T) {
	t.Parallel()
	c, dir, later := up(t), t.TempDir(), sample("later", midnight+1)
	head := filepath.Join(dir, "catalog.json")
	c.Save(meters())
	c.Sluice("backup", "--to", dir).Succeeded()
	older, err := os.ReadFile(head)
	must(t, err)
	c.Save(later)
	c.Sluice("backup", "--to", dir).Succeeded()
	must(t, os.WriteFile(head, older, 0o600))

	restored := up(t)
	restored.Sluice("restore", "--from", dir).Succeeded()
	restored.RequireHolds(0, meters().With(later))
	restored.Sluice("backup", "--to", dir, "--take-over").Exited(0, "was an older copy", "attached")
}

func TestKeepSparesAHoldThatAnOlderCatalogLacks(t *testing.T) {
	t.Parallel()
	c, dir := up(t), t.TempDir()
	head := filepath.Join(dir, "catalog.json")
	c.Save(meters())
	c.Sluice("backup", "--to", dir).Succeeded()
	older, err := os.ReadFile(head)
	must(t, err)
	c.Sluice("backup", "--to", dir, "--hold", "snapshot").Succeeded()
	must(t, os.WriteFile(head, older, 0o600))
	c.Sluice("backup", "--to", dir, "--keep", "1d").Exited(0, "runs up to 1 stay", "--release copy:snapshot")
}
