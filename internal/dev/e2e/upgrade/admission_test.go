package upgrade_test

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// The answer would be right in any case, since the root can do the work of every server that refuses.
func TestOldServersBelowANewRootKeepTheirWork(t *testing.T) {
	t.Parallel()
	c := e2e.UpRelease(t, e2e.LastRelease,
		"--synthetic-series", "20", "--shards", "1", "--leaves", "1", "--mids", "0", "--storage-memory", "64MiB")
	c.Restart(root)
	const exports = 5 // a busy machine may make the leaf look slow once
	for range exports {
		c.Sluice("export", "--match", "*", "--day", "2026-03-27", "--format", "none").Succeeded()
		if c.Metric(root, "sluice_suspects") == 0 {
			return
		}
		c.Restart(root)
	}
	t.Error("the new root avoids the old leaf")
}
