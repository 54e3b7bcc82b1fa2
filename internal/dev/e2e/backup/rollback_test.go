package backup_test

import (
	"os"
	"path/filepath"
	"testing"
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
	restartOften("since")
	c.Save(sample("b", midnight))
	const refusal = "may be the better copy: shard 0 has gone on from an older state"
	c.Sluice("backup", backUp...).Exited(1, refusal)
	c.Sluice("export", night...).Exited(1, refusal)
	c.Sluice("export", append(night, "--if-changed")...).Exited(1, refusal)
}
