package upgrade_test

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// An upgrade node by node makes no term leap, so the logs of two tries can look like one.
func TestARestoreAsksAboutWritesThatAWayBackFromAnUpgradeLost(t *testing.T) {
	t.Parallel()
	for name, replacesDisks := range map[string]bool{"on the same disks": false, "on new disks": true} {
		t.Run(name, func(t *testing.T) { upgradeTwice(t, replacesDisks) })
	}
}

func upgradeTwice(t *testing.T, replacesDisks bool) {
	t.Parallel()
	old, c, copies, backups := e2e.Release(t, lastRelease), e2e.New(t), t.TempDir(), t.TempDir()
	upOld := func(flags ...string) {
		e2e.Finish(t, exec.Command(old, append([]string{"up", "--dir", c.Dir, "--wait", e2e.Patience.String()}, flags...)...)).Succeeded()
		c.URL, c.HTTP = c.State().URL, http.DefaultClient
	}
	roll := func() {
		for _, name := range append([]string{"root-0"}, replicas...) {
			c.Stop(name)
			c.Start(name)
			c.AwaitReady(name)
		}
	}
	backUp := func(name string) {
		c.Sluice("export", "--match", "*", "--all-time", "--out", filepath.Join(backups, name+".native")).Succeeded()
	}
	copyDisk := func(to, from string) {
		if err := os.RemoveAll(to); err != nil {
			t.Fatal(err)
		}
		if err := os.CopyFS(to, os.DirFS(from)); err != nil {
			t.Fatal(err)
		}
	}

	upOld("--shards", "1", "--leaves", "0", "--mids", "0")
	c.Save(e2e.Samples{{Name: "deleted", Time: newYear}: 1, {Name: "kept", Time: newYear}: 1})
	c.Down()
	for _, name := range replicas {
		copyDisk(filepath.Join(copies, name), c.Node(name).DataDir)
	}
	upOld()
	roll()
	c.Save(e2e.Samples{{Name: "lost", Time: newYear}: 1})
	backUp("1")

	// Later restarts and refills leave no doubt about a deletion.
	c.Sluice("delete", "--match", "deleted", "--all-time", "--yes").Succeeded()
	roll()
	c.Stop(replicaA)
	c.Wipe(replicaA)
	c.Start(replicaA)
	c.AwaitReady()
	backUp("2")
	e2e.Run(t, "import", "--dry-run", backups).Succeeded()

	c.Down()
	for _, name := range replicas {
		copyDisk(c.Node(name).DataDir, filepath.Join(copies, name))
	}
	upOld()
	for range 4 { // so that the terms and the log pass those of the first try
		roll()
	}
	if replacesDisks {
		for _, name := range replicas {
			c.Stop(name)
			c.Wipe(name)
			c.Start(name)
			c.AwaitReady()
		}
	}
	for i := range int64(60) {
		c.Save(e2e.Samples{{Name: "kept", Time: newYear + i}: 1})
	}
	backUp("3")
	e2e.Run(t, "import", "--dry-run", backups).Exited(1, "lacks 1 of its samples", "may have lost data")
}
