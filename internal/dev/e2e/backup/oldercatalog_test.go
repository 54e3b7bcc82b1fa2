package backup_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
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

// The second backup is made from the head of the first, with the later manifests out of its sight, as release cbf88cf3 made them.
func TestARestoreAsksBetweenBackupsThatTheCatalogDoesNotOrder(t *testing.T) {
	t.Parallel()
	c, dir, aside := up(t), t.TempDir(), filepath.Join(t.TempDir(), "manifest")
	head := filepath.Join(dir, "catalog.json")
	c.Save(lettered("a"))
	c.Sluice("backup", "--to", dir).Succeeded()
	older, err := os.ReadFile(head)
	must(t, err)
	c.Save(lettered("b"))
	c.Sluice("backup", "--to", dir).Succeeded()
	mistake, hidden := time.Now().Format(time.RFC3339Nano), objects(t, filepath.Join(dir, "backups"), ".json")[1]
	name := strings.TrimSuffix(filepath.Base(hidden), ".json")
	must(t, os.WriteFile(head, older, 0o600))
	must(t, os.Rename(hidden, aside))
	c.Sluice("delete", "--match", "b", "--all-time", "--yes").Succeeded()
	c.Sluice("backup", "--to", dir).Succeeded()
	must(t, os.Rename(aside, hidden))

	c.Sluice("restore", "--from", dir).Exited(1, "nothing is restored", "--backup "+name)
	c.Sluice("backup", "--to", dir, "--keep", "35d").Succeeded()
	c.Sluice("restore", "--from", dir).Succeeded() // the third backup follows both
	c.Sluice("restore", "--from", dir, "--as-of", mistake).Exited(1, "--backup "+name)
	c.RequireHolds(0, lettered("a"))
	if list := c.Sluice("backup", "--to", dir, "--list").Exited(0, "does not list "+name); !strings.Contains(list.Stdout, name) {
		t.Errorf("the list lacks %s:\n%s", name, list.Stdout)
	}
	c.Sluice("restore", "--from", dir, "--backup", name).Succeeded()
	c.RequireHolds(0, lettered("ab"))

	c.Sluice("backup", "--to", dir, "--keep", "0s").Succeeded()
	c.Sluice("restore", "--from", dir, "--backup", name).Exited(1, name)
	c.Sluice("restore", "--from", dir, "--backup", "../catalog").Exited(1, "has no backup")
}
