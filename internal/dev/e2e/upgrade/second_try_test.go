package upgrade_test

import (
	"fmt"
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
		t.Run(name, func(t *testing.T) {
			c := tryUpgrade(t, "1", e2e.Samples{{Name: "lost", Time: newYear}: 1})

			// Later restarts and refills leave no doubt about a deletion.
			c.Sluice("delete", "--match", "deleted", "--all-time", "--yes").Succeeded()
			c.roll(c.new, "root-0")
			c.roll(c.new, replicas...)
			c.replaceDisks(replicas...)
			c.backUp("2")
			c.restore().Succeeded()

			c.goBack()
			c.upOld()
			c.roll(c.new, "root-0")
			for range 4 { // so that the terms pass those of the first try
				c.roll(c.new, replicas...)
			}
			if replacesDisks {
				c.replaceDisks(replicas...)
			}
			c.writeOn()
			c.backUp("3")
			c.restore().Exited(1, "lacks 1 of its samples", "may have lost data")
		})
	}
}

// The other shard keeps the lineage of the first try.
func TestARestoreAsksAboutWritesThatOneShardsWayBackLost(t *testing.T) {
	t.Parallel()
	for name, upgradeAgain := range map[string]func(*trial){
		"onto empty disks":             func(c *trial) { c.replaceDisks(replicas...) },
		"only one, onto an empty disk": func(c *trial) { c.replaceDisks(replicaA) },
		"and then the disks change":    func(c *trial) { c.roll(c.new, replicas...); c.replaceDisks(replicas...) },
	} {
		t.Run(name, func(t *testing.T) {
			c := tryUpgrade(t, "2", onEachShard("lost", newYear))
			c.goBack()
			for _, name := range replicas {
				c.start(c.old, name)
			}
			start(c.Cluster, "storage-1-a", "storage-1-b", "storage-1-c", "root-0")
			c.AwaitReady()
			for range 4 { // so that the terms pass those of the first try
				c.roll(c.old, replicas...)
			}
			c.writeOn()
			upgradeAgain(c)
			c.backUp("2")
			c.restore().Exited(1, "of its samples", "--lost restore")
		})
	}
}

// A trial is a cluster of the last release, with copies of its first shard's disks from before an upgrade.
type trial struct {
	*e2e.Cluster
	t                         *testing.T
	old, new, copies, backups string
}

// tryUpgrade upgrades a new cluster node by node, saves samples that the copies lack, and makes a backup.
func tryUpgrade(t *testing.T, shards string, later e2e.Samples) *trial {
	t.Parallel()
	c := &trial{
		Cluster: e2e.New(t), t: t, old: e2e.Release(t, lastRelease), new: e2e.Program(t), copies: t.TempDir(), backups: t.TempDir(),
	}
	c.upOld("--shards", shards, "--leaves", "0", "--mids", "0")
	c.Save(e2e.Samples{{Name: "deleted", Time: newYear}: 1, {Name: "kept", Time: newYear}: 1})
	c.Down()
	for _, name := range replicas {
		must(t, os.CopyFS(filepath.Join(c.copies, name), os.DirFS(c.Node(name).DataDir)))
	}
	c.upOld()
	for _, node := range c.State().Nodes {
		c.roll(c.new, node.Name)
	}
	c.Save(later)
	c.backUp("1")
	return c
}

func (c *trial) upOld(flags ...string) {
	e2e.Finish(c.t, exec.Command(c.old, append([]string{"up", "--dir", c.Dir, "--wait", e2e.Patience.String()}, flags...)...)).Succeeded()
	c.URL, c.HTTP = c.State().URL, http.DefaultClient
}

func (c *trial) start(program, name string) {
	e2e.Finish(c.t, exec.Command(program, "start", "--dir", c.Dir, name)).Succeeded()
}

func (c *trial) roll(program string, names ...string) {
	for _, name := range names {
		c.Stop(name)
		c.start(program, name)
		c.AwaitReady(name)
	}
}

func (c *trial) replaceDisks(names ...string) {
	for _, name := range names {
		c.Stop(name)
		c.Wipe(name)
		c.Start(name)
		c.AwaitReady()
	}
}

// goBack stops the cluster, and puts the copies in place.
func (c *trial) goBack() {
	c.Down()
	for _, name := range replicas {
		c.Wipe(name)
		must(c.t, os.CopyFS(c.Node(name).DataDir, os.DirFS(filepath.Join(c.copies, name))))
	}
}

// writeOn makes the logs longer than those of the first try.
func (c *trial) writeOn() {
	for i := range int64(60) {
		c.Save(onEachShard("kept", newYear+i))
	}
}

func (c *trial) backUp(name string) {
	c.Sluice("export", "--match", "*", "--all-time", "--out", filepath.Join(c.backups, name+".native")).Succeeded()
}

func (c *trial) restore() e2e.Outcome { return e2e.Run(c.t, "import", "--dry-run", c.backups) }

// onEachShard returns enough series for two shards.
func onEachShard(prefix string, time int64) e2e.Samples {
	samples := make(e2e.Samples)
	for i := range 8 {
		samples[e2e.Point{Name: fmt.Sprint(prefix, i), Time: time}] = 1
	}
	return samples
}
