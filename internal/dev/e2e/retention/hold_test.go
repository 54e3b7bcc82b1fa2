package retention_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
)

// skipHold leaves the disks as if the shard had run for a day since its step to cutoff. No clock can do that.
func skipHold(t *testing.T, c *e2e.Cluster, cutoff int64) {
	t.Helper()
	view, err := topology.Load(c.TopologyFile())
	must(t, err)
	for i, name := range replicas {
		c.Stop(name)
		log, _, err := wal.Open(wal.Options{
			FS: vfs.Default, Dir: filepath.Join(c.Node(name).DataDir, "log"),
			Owner: fmt.Sprintf("cluster %s shard 0 replica %d", view.Cluster, i),
		})
		must(t, err)
		must(t, log.SetHold(wal.Hold{Cutoff: cutoff, For: day}))
		must(t, log.Close())
		c.Start(name)
		c.AwaitReady()
	}
}
