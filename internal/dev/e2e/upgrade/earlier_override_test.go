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

func TestAnUpgradeKeepsTheStoresOfAShardThatOnceHadAnOverride(t *testing.T) {
	t.Parallel()
	old, c := e2e.Release(t, secondRelease), e2e.New(t)
	runOld := func(args ...string) e2e.Outcome { return e2e.Finish(t, exec.Command(old, args...)) }
	runOld("up", "--dir", c.Dir, "--wait", e2e.Patience.String(), "--shards", "1", "--leaves", "0", "--mids", "0").Succeeded()
	c.URL, c.HTTP = c.State().URL, http.DefaultClient
	c.Save(batch(0))

	// That release begins an era only if the override gives up a replica.
	c.Pause(replicaA)
	c.Pause(replicaC)
	for _, name := range []string{replicaA, replicaC} {
		c.Kill(name)
		c.Wipe(name)
	}
	runOld("start", "--dir", c.Dir, replicaA).Succeeded()
	e2e.Eventually(t, func() error {
		if o := runOld("override", "--server", c.URL, "--all", "--accept-data-loss"); o.Status != 0 {
			return fmt.Errorf("no override yet: %s", o.Stderr)
		}
		return nil
	})
	c.AwaitReady(replicaA)
	runOld("start", "--dir", c.Dir, replicaC).Succeeded()
	c.AwaitReady()

	// A deletion makes the stores seal what they have.
	later := e2e.Samples{{Name: "later", Time: newYear}: 1}
	c.Save(later)
	runOld("delete", "--server", c.URL, "--match", "none", "--all-time", "--yes").Succeeded()
	e2e.Eventually(t, func() error {
		if sealed, _ := filepath.Glob(filepath.Join(c.Node(replicaB).DataDir, "store", "*.samples")); len(sealed) == 0 {
			return fmt.Errorf("%s has sealed nothing", replicaB)
		}
		return nil
	})

	for _, name := range replicas {
		c.Stop(name)
		c.Start(name)
		c.AwaitReady(name)
		if _, err := os.Stat(filepath.Join(c.Node(name).DataDir, "overridden")); err == nil {
			t.Fatal(name, "has set its sound store aside")
		}
	}
	c.RequireEveryPairHolds(allTime, batch(0).With(later))
}
