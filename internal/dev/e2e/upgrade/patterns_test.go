package upgrade_test

import (
	"errors"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// The last release takes [aA]|b to match B.
func TestNoReplicaOfTheLastReleaseDeletesMoreThanAPatternMatches(t *testing.T) {
	t.Parallel()
	old, c, now := e2e.Release(t, lastRelease), e2e.New(t), time.Now().UnixMilli()
	e2e.Finish(t, exec.Command(old, "up", "--dir", c.Dir, "--wait", e2e.Patience.String(),
		"--shards", "1", "--leaves", "0", "--mids", "0", "--storage-memory", "64MiB")).Succeeded()
	c.URL, c.HTTP = c.State().URL, http.DefaultClient
	kept := e2e.Samples{{Name: "B", Time: now}: 1}
	all := kept.With(e2e.Samples{{Name: "A", Time: now}: 2, {Name: "b", Time: now}: 3})
	c.Save(all)
	upgrade := func(names ...string) {
		for _, name := range names {
			c.Restart(name)
			c.AwaitReady()
		}
	}
	remove := func() e2e.Outcome {
		return c.Sluice("delete", "--match", `{__name__=~"[aA]|b"}`, "--all-time", "--yes")
	}

	upgrade(root)
	remove().Exited(1, "until all are upgraded")
	upgrade(replicaA, replicaB)
	c.Stop(replicaC) // so that this release leads
	c.Save(all)
	remove().Exited(1, "until all are upgraded")
	c.RequireHolds(now, all)

	c.Start(replicaC)
	e2e.Eventually(t, func() error {
		if outcome := remove(); outcome.Status != 0 {
			return errors.New(outcome.Stderr)
		}
		return nil
	})
	c.RequireEveryPairHolds(now, kept)
}
