package healing_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A new disk keeps the longer retention of its peers, since it cannot tell whose file is stale. That must not go unnoticed.
func TestTheStatusAndAMetricNameAReplicaThatKeepsALongerRetention(t *testing.T) {
	t.Parallel()
	const day, metric, differ = 24 * time.Hour, "sluice_retention_seconds", `"retention" is 30d on 3 nodes, such as root-0, and 90d on 1 node, such as `
	c := e2e.Up(t, oneShard("--spares", "0", "--workers", "0", "--retention", "90d")...)
	file, err := topology.Load(c.TopologyFile())
	if err != nil {
		t.Fatal(err)
	}
	file.Retention = 30 * day
	if err := file.Save(c.TopologyFile()); err != nil {
		t.Fatal(err)
	}
	newcomer := founders[2]
	c.Kill(newcomer)
	c.Wipe(newcomer)
	c.Start(newcomer)
	c.AwaitReady()
	e2e.Eventually(t, func() error { // the node starts anew once it has heard its peers
		metrics, err := c.Node(newcomer).Metrics(t.Context(), c.HTTP)
		if err == nil && metrics[metric] != (90*day).Seconds() {
			err = fmt.Errorf("the new disk keeps %v s", metrics[metric])
		}
		return err
	})
	c.AwaitReady()
	for _, name := range []string{founders[0], founders[1], "root-0"} {
		c.Restart(name)
	}
	if kept, filed := c.Metric(newcomer, metric), c.Metric(founders[0], metric); kept != (90*day).Seconds() || filed != (30*day).Seconds() {
		t.Errorf("the new disk keeps %v s, and its peer %v s", kept, filed)
	}
	if status := c.Sluice("status").Stdout; !strings.Contains(status, differ+newcomer) {
		t.Errorf("the status does not name the replica:\n%s", status)
	}

	// The runbook's remedy.
	if err := os.Remove(filepath.Join(c.Node(newcomer).DataDir, "settings")); err != nil {
		t.Fatal(err)
	}
	c.Restart(newcomer)
	if kept, status := c.Metric(newcomer, metric), c.Sluice("status").Stdout; kept != (30*day).Seconds() || strings.Contains(status, "settings differ") {
		t.Errorf("the replica still keeps %v s:\n%s", kept, status)
	}
}
