package upgrade_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// a9136c6 greets as 3d8839f does, and cbf88cf3 as 94bc2de8. The links' own tests have the greeting of dc8c9cd.
func TestAnOlderReleaseIsRefusedUntilEveryNodeIsUpgraded(t *testing.T) {
	t.Parallel()
	for _, older := range []string{"3d8839f", "fd531f7c", "94bc2de8"} {
		t.Run(older, func(t *testing.T) { requireRefusalUntilOneStop(t, older) })
	}
}

func requireRefusalUntilOneStop(t *testing.T, older string) {
	t.Parallel()
	const advice = "only from " + e2e.LastRelease + "; from an earlier one, stop every node"
	c := e2e.UpRelease(t, older, "--shards", "1", "--leaves", "0", "--mids", "0", "--storage-memory", "64MiB")
	c.Save(batch(0))
	awaitAdvice := func(tell func() string) {
		t.Helper()
		e2e.Eventually(t, func() error {
			if told := tell(); !strings.Contains(told, advice) {
				return fmt.Errorf("the upgrade's path is not named in: %s", told)
			}
			return nil
		})
	}

	t.Log("an upgraded root reaches no older replica, and gives none up")
	c.Restart(root)
	awaitAdvice(func() string { return c.Sluice("status").Stdout })
	c.Sluice("export", "--match", "long", "--all-time", "--shard-wait", "1s", "--retry-for", "1s").Exited(1, advice)
	c.Sluice("override", "--all", "--accept-data-loss").Exited(1)

	t.Log("an upgraded replica joins no older peer, and serves no older root")
	c.RestartWith(root, e2e.Release(t, older))
	c.Kill(replicaA)
	c.Start(replicaA)
	awaitAdvice(func() string { return c.Log(replicaA) })
	awaitAdvice(func() string {
		return e2e.Finish(t, exec.Command(e2e.Release(t, older), "status", "--server", c.URL)).Stdout
	})
	c.Save(batch(1))

	c.Down()
	c.Up()
	awaitVersion5(t, c, replicaA, replicaB, replicaC)
	c.RequireEveryPairHolds(allTime, batches(2))
}

// 94bc2de8 keeps the disks of fd531f7c at version 4 for as long as a query server is silent.
func TestShardsThatWereKeptAtVersion4UpgradeWithOneStop(t *testing.T) {
	t.Parallel()
	c := e2e.UpRelease(t, "fd531f7c", "--shards", "1", "--leaves", "1", "--mids", "0", "--storage-memory", "64MiB")
	c.Save(batch(0))
	c.Stop("leaf-0")
	for _, name := range []string{root, replicaA, replicaB, replicaC} {
		c.RestartWith(name, e2e.Release(t, "94bc2de8"))
	}
	c.Save(batch(1))
	if version := c.Metric(replicaA, "sluice_replica_version"); version != 4 {
		t.Fatalf("the shard is at version %v", version)
	}
	c.Down()
	c.Up()
	awaitVersion5(t, c, replicaA, replicaB, replicaC)
	c.RequireEveryPairHolds(allTime, batches(2))
}
