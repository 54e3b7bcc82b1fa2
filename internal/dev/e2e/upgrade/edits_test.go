package upgrade_test

import (
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// The manual has the query servers upgraded first.
func TestEditsGoOnAboveReplicasOfTheLastRelease(t *testing.T) {
	t.Parallel()
	old := e2e.Release(t, lastRelease)
	upWithNewRoot := func(t *testing.T, c *e2e.Cluster, flags ...string) {
		up := append([]string{"up", "--dir", c.Dir, "--wait", e2e.Patience.String()}, flags...)
		e2e.Finish(t, exec.Command(old, up...)).Succeeded()
		c.URL, c.HTTP = c.State().URL, http.DefaultClient
		c.Restart(root)
		c.AwaitReady()
	}

	t.Run("a deletion that begins before the retention cutoff", func(t *testing.T) {
		t.Parallel()
		c, now := e2e.New(t), time.Now().UnixMilli()
		upWithNewRoot(t, c, "--shards", "1", "--leaves", "0", "--mids", "0", "--storage-memory", "64MiB", "--retention", "30d")
		kept := e2e.Samples{{Name: "kept", Time: now}: 1}
		c.Save(kept.With(e2e.Samples{{Name: "gone", Time: now}: 2}))
		e2e.Eventually(t, func() error {
			if !strings.Contains(c.ExportFrom(now-40*day).Stderr, "the earliest start is") {
				return errors.New("there is no cutoff")
			}
			return nil
		})
		said := c.Sluice("delete", "--match", "gone", "--all-time", "--yes").Succeeded().Stdout
		if !strings.HasPrefix(said, "1 sample of 1 series") || !strings.Contains(said, "before the retention cutoff") {
			t.Errorf("delete says %q", said)
		}
		c.RequireHolds(now, kept)
	})

	t.Run("settle in a shard that has had an edit", func(t *testing.T) {
		c := oldCluster(t, "contested")
		upWithNewRoot(t, c)
		c.Sluice("delete", "--match", "none", "--all-time", "--yes").Succeeded()
		c.Restart(root) // so that it has heard of no edit
		c.AwaitReady()
		c.Sluice("settle", "--series", raced.Name, "--timestamp", fmt.Sprint(raced.Time), "--value", "230").Succeeded()
		c.RequireHolds(allTime, batch(0).With(e2e.Samples{raced: 230}))
	})
}
