package queries_test

import (
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestARememberedResultFollowsItsSamples(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "2", "--mids", "0", "--spares", "3")
	samples := e2e.Samples{}
	for meter := range 10 {
		for day := range int64(100) {
			samples[e2e.Point{Name: fmt.Sprint("m", meter), Time: (1 + day) * calendar.Day}] = 1
		}
	}
	c.Save(samples)
	samplesRead := func() (n float64) {
		for _, node := range c.State().WithRole(topology.Storage) {
			if node.Shard != nil {
				n += c.Metric(node.Name, "sluice_samples_read_total")
			}
		}
		return n
	}
	require := func(total int) {
		t.Helper()
		reply := post(t, c, "/api/v1/query", "query", `sum_over_time(sum({__name__=~"m."})[200d:1d])`, "time", fmt.Sprint(200*86400))
		if !strings.Contains(reply.Text, fmt.Sprintf(`,"%d"]}]},"status":"success"}`, total)) {
			t.Fatalf("got %s, and not %d", reply.Text, total)
		}
	}
	for _, step := range []struct {
		change func()
		total  int
	}{
		{func() {}, 1000},
		{func() { c.Save(e2e.Samples{{Name: "m3", Time: 150 * calendar.Day}: 7}) }, 1007},
		{func() {
			e2e.Send(t, c.URL+writeproto.ReplacePath, e2e.Samples{{Name: "m4", Time: 9 * calendar.Day}: 21})
		}, 1027},
		{func() { c.Sluice("delete", "--match", "m5", "--all-time", "--yes").Succeeded() }, 927},
		{func() { c.Sluice("grow", "--shards", "3").Succeeded() }, 927},
		{func() { c.Save(samples.Only(func(p e2e.Point) bool { return p.Name == "m5" })) }, 1027},
		{func() { c.Restart("storage-1-a") }, 1027},
	} {
		step.change()
		e2e.Eventually(t, func() error { // a replica may lag at first
			before := samplesRead()
			if require(step.total); samplesRead() > before {
				return fmt.Errorf("the total of %d is computed each time", step.total)
			}
			return nil
		})
		require(step.total) // as it was sent the last time
	}
}
