package upgrade_test

import (
	"errors"
	"os/exec"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// The replicas start while no old query server runs, and must not remember that.
func TestARootThatGoesBackKeepsTheWayBackEvenWhileItIsStopped(t *testing.T) {
	t.Parallel()
	c := e2e.UpRelease(t, "fd531f7c", "--shards", "1", "--leaves", "0", "--mids", "0", "--roots", "2")
	old, upgraded, replicas := e2e.Release(t, "fd531f7c"), e2e.Program(t), []string{replicaA, replicaB, replicaC}
	restart := func(program string, names ...string) {
		for _, name := range names {
			c.Stop(name)
			e2e.Finish(t, exec.Command(program, "start", "--dir", c.Dir, name)).Succeeded()
			c.AwaitReady(name)
		}
	}
	awaitRefusal := func(holdouts string) {
		e2e.Eventually(t, func() error {
			var logs string
			for _, name := range replicas {
				if logs += c.Log(name); c.Metric(name, "sluice_replica_version") != lastVersion {
					t.Fatalf("%s has left version %d", name, lastVersion)
				}
			}
			if !strings.Contains(logs, holdouts) {
				return errors.New("no placer says that the shard waits for " + holdouts)
			}
			return nil
		})
	}
	c.Save(batches(1))
	restart(upgraded, "root-0", replicaA, replicaB, replicaC)
	awaitRefusal("[root-1]")
	restart(old, replicaC)
	restart(upgraded, "root-1")
	time.Sleep(2 * time.Second) // in which the placers tend the map
	restart(upgraded, replicaA, replicaB)
	restart(old, "root-1")
	c.Stop("root-0")
	c.Stop("root-1")
	restart(upgraded, replicaC)
	awaitRefusal("[root-0 root-1]")

	c.Start("root-0")
	c.Start("root-1")
	e2e.Eventually(t, func() error {
		if c.Metric(replicaA, "sluice_replica_version") == lastVersion {
			return errors.New("the shard does not go on")
		}
		return nil
	})
}
