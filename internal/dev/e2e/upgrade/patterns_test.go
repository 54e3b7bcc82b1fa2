package upgrade_test

import (
	"errors"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

// The last release takes this to match B.
const mixedCase = `{__name__=~"[aA]|b"}`

// upWithBothCases starts the last release, and saves samples of which mixedCase matches all but the kept one.
func upWithBothCases(t *testing.T, now int64) (c *e2e.Cluster, all, kept e2e.Samples) {
	old, c := e2e.Release(t, lastRelease), e2e.New(t)
	e2e.Finish(t, exec.Command(old, "up", "--dir", c.Dir, "--wait", e2e.Patience.String(),
		"--shards", "1", "--leaves", "0", "--mids", "0", "--storage-memory", "64MiB")).Succeeded()
	c.URL, c.HTTP = c.State().URL, http.DefaultClient
	kept = e2e.Samples{{Name: "B", Time: now}: 1}
	all = kept.With(e2e.Samples{{Name: "A", Time: now}: 2, {Name: "b", Time: now}: 3})
	c.Save(all)
	return c, all, kept
}

func TestAQueryServerOfTheLastReleaseDeletesNoMoreThanAPatternMatches(t *testing.T) {
	t.Parallel()
	const gone = "a series that the pattern does not match is gone"
	knownbug.Expect(t, gone, func(t *testing.T) {
		now := time.Now().UnixMilli()
		c, _, _ := upWithBothCases(t, now)
		c.Sluice("delete", "--match", mixedCase, "--all-time", "--yes") // a refusal would do
		if left := c.ExportFrom(now).Succeeded().Stdout; !strings.Contains(left, `"B"`) {
			t.Errorf("%s: %s", gone, left)
		}
	})
}

func TestNoReplicaOfTheLastReleaseDeletesMoreThanAPatternMatches(t *testing.T) {
	t.Parallel()
	now := time.Now().UnixMilli()
	c, all, kept := upWithBothCases(t, now)
	upgrade := func(names ...string) {
		for _, name := range names {
			c.Restart(name)
			c.AwaitReady()
		}
	}
	remove := func() e2e.Outcome {
		return c.Sluice("delete", "--match", mixedCase, "--all-time", "--yes")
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
