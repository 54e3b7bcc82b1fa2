package replicas_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestAnAcknowledgedLossIsNoLongerNamed(t *testing.T) {
	t.Parallel()
	const named, listed = "an override has accepted a loss on shards [0]", "Losses that queries warn of: 1"
	c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0")
	require := func(when string, want bool) {
		t.Helper()
		export, said := c.Sluice("export", "--match", "*", "--all-time"), c.Sluice("status").Succeeded().Stdout
		if strings.Contains(export.Stderr, named) != want || (export.Status == 3) != want || strings.Contains(said, listed) != want {
			t.Fatalf("%s, an export exits with %d and says %s\n%s", when, export.Status, export.Stderr, said)
		}
		if list := c.Sluice("series", "--match", "*", "--all-time").Succeeded(); strings.Contains(list.Stderr, named) != want {
			t.Errorf("%s, a list says %q", when, list.Stderr)
		}
	}
	c.Save(early)
	night := []string{"--match", "*", "--day", "1970-01-01", "--if-changed", "--out", filepath.Join(t.TempDir(), "night.csv")}
	c.Sluice("export", night...).Succeeded()
	giveUpAll(t, c)
	require("after the override", true)

	c.Kill(replicaC)
	c.Sluice("override", "--all", "--acknowledge").Succeeded()
	require("after the acknowledgement", false)
	if refresh := c.Sluice("export", night...); refresh.Status == 0 || !strings.Contains(refresh.Stderr, "may be the better copy") {
		t.Errorf("the night from before the loss is refreshed: %s", refresh.Stderr)
	}
	c.Start(replicaC)
	c.AwaitReady()
	e2e.Eventually(t, func() error { // the replica that was away asks the map
		if said := c.Sluice("status").Succeeded().Stdout; strings.Contains(said, listed) {
			return errors.New(said)
		}
		return nil
	})
	c.Down()
	c.Up()
	require("after a restart of every node", false)

	giveUpAll(t, c)
	require("after another override", true)
}
