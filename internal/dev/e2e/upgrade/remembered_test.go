package upgrade_test

import (
	"net/http"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// A long query first asks for its days' versions. Nodes of the last release must understand that.
func TestALongQueryWaitsForNoOldNode(t *testing.T) {
	t.Parallel()
	c := e2e.UpRelease(t, e2e.LastRelease, "--shards", "1", "--leaves", "1", "--mids", "0")
	c.Save(batch(0))
	for _, name := range []string{"root-0", "leaf-0"} {
		c.Stop(name)
		e2e.Run(t, "start", "--dir", c.Dir, name).Succeeded()
		c.AwaitReady(name)
		if reply := e2e.Post(t, c.URL+"/api/v1/query?query=count_over_time(m[30d])&time=1767225600", nil, nil); reply.Status != http.StatusOK {
			t.Fatalf("with a new %s, the query gets %d %s", name, reply.Status, reply.Text)
		}
		if log := c.Log(name); strings.Contains(log, "needs a newer release") {
			t.Errorf("%s has taken an old node for one that fails:\n%s", name, log)
		}
	}
}
