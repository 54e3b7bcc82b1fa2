package upgrade_test

import (
	"path/filepath"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// lastOldStore returns a cluster in which A and B have empty disks, and C has an old store.
func lastOldStore(t *testing.T) *e2e.Cluster {
	c := oldCluster(t, "differing")
	c.Wipe(replicaA)
	c.Wipe(replicaB)
	start(c, root, replicaA, replicaB)
	c.AwaitReady(root)
	return c
}

func requireOldStoreKept(t *testing.T, c *e2e.Cluster) {
	t.Helper()
	if kept, _ := filepath.Glob(filepath.Join(c.Node(replicaC).DataDir, "overridden/*/*.segment")); len(kept) == 0 {
		t.Error("the only old store is gone")
	}
}

func TestAnOverrideUpgradesFromTheOnlyOldStore(t *testing.T) {
	c := lastOldStore(t)
	c.Start(replicaC)
	awaitWaiting(t, c, replicaC, "saved writes may be lost")
	for _, name := range []string{replicaA, replicaB} {
		awaitWaiting(t, c, name, "waits for "+replicaC+" (it is upgrading")
	}
	c.Sluice("override", "--all", "--accept-data-loss").Succeeded()
	for _, name := range []string{replicaA, replicaB} {
		awaitWaiting(t, c, name, "have empty or old disks")
	}
	c.Sluice("override", "--all", "--accept-data-loss").Succeeded()
	onC := e2e.Samples{raced: 230, corrected: 230}
	for n := range int64(12) {
		if n%4 != 2 {
			onC = onC.With(batch(n))
		}
	}
	requireWhole(t, c, allTime, onC)
	requireOldStoreKept(t, c)
}

func TestAnOldStoreThatAnOverrideGaveUpIsKept(t *testing.T) {
	c := lastOldStore(t)
	for _, name := range []string{replicaA, replicaB} {
		awaitWaiting(t, c, name, "waits for "+replicaC)
	}
	c.Sluice("override", "--all", "--accept-data-loss").Succeeded()
	c.AwaitReady(replicaA, replicaB)
	c.Save(batch(0))
	c.Start(replicaC)
	requireWhole(t, c, allTime, batch(0))
	requireOldStoreKept(t, c)
}
