package operations

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/httpapi/status"
)

// The server that is asked has never heard of the root that runs the export.
func TestStatusAndCancelReachAnAddedRoot(t *testing.T) {
	t.Parallel()
	for name, servers := range map[string]string{"over storage nodes": "0", "over a tree": "2"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := e2e.Up(t, "--shards", "2", "--leaves", servers, "--mids", servers, "--synthetic-series", "100000")
			asked := c.URL
			gather := func() (cluster status.Cluster) {
				out := e2e.Run(t, "status", "--server", asked, "--json").Succeeded()
				if err := json.Unmarshal([]byte(out.Stdout), &cluster); err != nil {
					t.Fatal(err)
				}
				return cluster
			}
			isAdded := func(n status.Node) bool { return n.Name == "root-1" }

			c.AddRoot("root-1")
			c.URL = c.Node("root-1").URL
			finish := openExport(t, c)
			cluster := gather()
			i := slices.IndexFunc(cluster.Nodes, isAdded)
			if i < 0 || cluster.Nodes[i].State != status.Ready || len(cluster.Queries) != 1 {
				t.Fatalf("the status shows the nodes %+v and the queries %+v", cluster.Nodes, cluster.Queries)
			}
			if out := e2e.Run(t, "cancel", "--server", asked, cluster.Queries[0].ID).Succeeded(); !strings.Contains(out.Stdout, "root-1") {
				t.Errorf("cancel says %q", out.Stdout)
			}
			if last, err := finish(); err == nil || strings.Contains(last, "trailer") {
				t.Errorf("the cancelled export ended with %.100s, %v", last, err)
			}

			c.Stop("root-1")
			e2e.Eventually(t, func() error {
				if nodes := gather().Nodes; slices.ContainsFunc(nodes, isAdded) {
					return fmt.Errorf("the root that was taken away again is still among %+v", nodes)
				}
				return nil
			})
		})
	}
}
