package backup_test

import (
	"os"
	"path/filepath"
	"testing"

	"kestrelgrid.example/sluice/internal/format/catalog"
)

// The log's state holds four leaps of the term, and each restart adds one.
func TestNightlyJobsTellARollbackFromManyRestarts(t *testing.T) {
	t.Parallel()
	c, dir := up(t), t.TempDir()
	backUp := []string{"--to", filepath.Join(dir, "backups")}
	night := []string{"--match", "*", "--step", "1h", "--day", "2027-01-03", "--tz", "UTC", "--out", filepath.Join(dir, "night")}
	restartOften := func(name string) {
		for i := range int64(4) {
			c.Down()
			c.Up()
			c.Save(sample(name, midnight+i))
		}
	}
	c.Save(sample("a", midnight))
	c.Sluice("backup", backUp...).Succeeded()
	c.Sluice("export", night...).Succeeded()
	c.Down()
	for _, node := range replicasOf(0) {
		must(t, os.CopyFS(filepath.Join(dir, node), os.DirFS(c.Node(node).DataDir)))
	}
	restartOften("lost")
	c.Sluice("backup", backUp...).Succeeded()
	c.Sluice("export", night...).Succeeded()

	c.Down()
	for _, node := range replicasOf(0) {
		c.Wipe(node)
		must(t, os.CopyFS(c.Node(node).DataDir, os.DirFS(filepath.Join(dir, node))))
	}
	c.DeleteServerRecords()
	restartOften("since")
	c.Save(sample("b", midnight))
	const refusal = "may be the better copy: shard 0 has gone on from an older state"
	c.Sluice("backup", backUp...).Exited(1, refusal)
	c.Sluice("export", night...).Exited(1, refusal)
	c.Sluice("export", append(night, "--if-changed")...).Exited(1, refusal)
}

func TestTheSameDisksAtOtherAddressesNeedATakeOver(t *testing.T) {
	t.Parallel()
	c, dir := up(t), t.TempDir()
	c.Save(sample("a", midnight))
	c.Sluice("backup", "--to", dir).Succeeded()
	_, err := openBackups(t, dir).Update(t.Context(), func(head *catalog.Head) error {
		for name := range head.Hosts {
			head.Hosts[name] = "original.example"
		}
		return nil
	})
	must(t, err)
	c.Sluice("backup", "--to", dir).Exited(1, "other addresses")
	c.Sluice("backup", "--to", dir, "--take-over").Succeeded()
	c.Sluice("backup", "--to", dir).Succeeded()
}
