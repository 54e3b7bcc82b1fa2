package upgrade_test

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestAnOverrideIsNotSentThroughAnOlderServer(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0")
	c.RestartWith(root, e2e.Release(t, lastRelease))
	c.Sluice("override", "--all", "--accept-data-loss").Exited(1, "older release", "upgrade it first")
}
