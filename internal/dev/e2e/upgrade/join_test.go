package upgrade_test

import (
	"net/http"
	"net/url"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestAJoinGivesTheSameAnswerInAnyMixOfReleases(t *testing.T) {
	t.Parallel()
	c := e2e.UpRelease(t, e2e.LastRelease, "--shards", "2", "--leaves", "2", "--mids", "1", "--synthetic-series", "20000")
	form := url.Values{
		"query": {`sum by (tier) (grid_current_amperes * on (device) group_left (tier) label_replace(grid_breaker_closed, "tier", "$1", "device", ".*(.)"))`},
		"start": {"2026-01-05T00:00:00Z"}, "end": {"2026-01-05T23:50:00Z"}, "step": {"10m"},
	}
	ask := func() e2e.Reply { return e2e.Post(t, c.URL+"/api/v1/query_range?"+form.Encode(), nil, nil) }
	want := ask()
	if want.Status != http.StatusOK || strings.Count(want.Text, `"tier"`) != 10 {
		t.Fatalf("the last release answers %d %.300s", want.Status, want.Text)
	}
	for _, name := range []string{"root-0", "mid-0", "leaf-0", "leaf-1"} {
		c.Stop(name)
		e2e.Run(t, "start", "--dir", c.Dir, name).Succeeded()
		c.AwaitReady(name)
		if got := ask(); got.Text != want.Text {
			t.Errorf("with a new %s, the answer is %d %.300s", name, got.Status, got.Text)
		}
		if log := c.Log(name); strings.Contains(log, "needs a newer release") {
			t.Errorf("%s has taken an old node for one that fails:\n%s", name, log)
		}
	}
}
