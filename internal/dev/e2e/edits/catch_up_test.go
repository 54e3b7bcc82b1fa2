package edits_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestASmallReplicaCatchesUpWithManyLongDeletions(t *testing.T) {
	const deletions = 200 // of 10,000 names each
	c := oneShard(t, "--storage-memory", "128MiB")
	saved := e2e.Samples{}
	for i := range 2 * deletions {
		for d := range int64(10) {
			saved[e2e.Point{Name: fmt.Sprint("meter", i), Time: newYear + d*day}] = 1
		}
	}
	c.Save(saved)
	c.Stop(replicas[2])
	for i := range deletions {
		names := []string{fmt.Sprint("meter", i)}
		for j := range 9999 {
			names = append(names, fmt.Sprintf("m%04d_%04d", i, j))
		}
		form := url.Values{"match[]": {`{__name__=~"` + strings.Join(names, "|") + `"}`}}.Encode()
		e2e.Eventually(t, func() error {
			reply := e2e.Post(t, c.URL+deletePath, http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}, []byte(form))
			if reply.Status != http.StatusNoContent {
				return fmt.Errorf("deletion %d: %d %.300s", i, reply.Status, reply.Text)
			}
			return nil
		})
		saved = saved.Only(func(p e2e.Point) bool { return p.Name != names[0] })
	}

	peaks := c.WatchMemory()
	c.Start(replicas[2])
	c.AwaitReady(replicas[2])
	c.RequireAlive()
	// Whether a node that keeps all the lists is killed, or stays just below its cap, is luck.
	if held := peaks()[topology.Storage].Held() >> 20; held > 96 {
		t.Errorf("a storage node held %d MiB", held)
	}
	c.RequireEveryPairHolds(newYear, saved)
}
