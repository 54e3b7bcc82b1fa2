package bucket_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestAStaleTopologyFileIsNotHandedOutAndHidesNoArchivedDay(t *testing.T) {
	r, _, saved := newArchive(t, "--spares", "1")
	stale, err := topology.Load(r.TopologyFile())
	must(t, err)
	stale.Archive, stale.Retention, stale.Lookback, stale.ExportTo = topology.Archive{}, 48*time.Hour, time.Hour, nil
	must(t, stale.Save(r.TopologyFile()))

	r.Restart("root-0")
	r.Restart("spare-0")
	r.run("machine", "add", "db7", "--out", t.TempDir()).Exited(1, `"archive"`, `"retention"`, `"lookback"`, `"export_to"`, "2d on 2 nodes")
	r.run("drain", "storage-0-a").Succeeded()
	r.RequireHolds(0, saved)

	r.Stop("storage-1-a")
	r.Start("storage-1-a")
	e2e.Eventually(t, func() error {
		c := r.status()
		unready := slices.DeleteFunc(c.Nodes, func(n status.Node) bool { return n.State == status.Ready })
		if len(unready) != 1 || !strings.Contains(unready[0].Reason, `has no "archive"`) ||
			c.Archive == nil || c.Archive.Days != 8 || !slices.Equal(c.Archive.Failing, []string{"storage-1-a"}) {
			return fmt.Errorf("not ready are %+v, and the archive is %+v", unready, c.Archive)
		}
		return nil
	})
	r.RequireHolds(0, saved)
}
