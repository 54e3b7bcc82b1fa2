package queries_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// A meter reports every minute for two days, and then every 15 minutes.
func TestPartOfARememberedRangeKeepsItsLookBackWarning(t *testing.T) {
	t.Parallel()
	const first, minute, day = 1767225600, 60, 24 * 60 * 60
	c, samples := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0"), e2e.Samples{}
	for at := int64(0); at < 6*day; at += minute {
		if at < 2*day || at%(15*minute) == 7*minute {
			samples[e2e.Point{Name: "kw", Time: (first + at) * 1000}] = 1
		}
	}
	c.Save(samples)
	warns := func(query string, start int) bool {
		path := fmt.Sprintf("/api/v1/query_range?query=%s&step=1h&start=%d&end=%d", query, start, first+6*day)
		return strings.Contains(e2e.Post(t, c.URL+path, nil, nil).Text, `"warnings"`)
	}
	if !warns("max(kw)", first+3*day) {
		t.Fatal("a computed answer has no warning")
	}
	for i := range 50 { // a result is not remembered while a replica is behind
		query := fmt.Sprint("sum(kw)*", i)
		if warns(query, first); !warns(query, first+3*day) {
			t.Fatal("the remembered part has no warning")
		}
		time.Sleep(200 * time.Millisecond)
	}
}
