package queries_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// A meter reports every minute for two days, and then after 17 and 13 minutes in turn.
func TestPartOfARememberedRangeKeepsItsLookBackWarning(t *testing.T) {
	t.Parallel()
	for name, minutes := range map[string][]int64{"steady": {7}, "uneven": {7, 24}} {
		t.Run(name, func(t *testing.T) { requireRememberedWarning(t, minutes) })
	}
}

// requireRememberedWarning has a series turn from a sample a minute to one at some minutes of each half hour.
func requireRememberedWarning(t *testing.T, minutes []int64) {
	t.Parallel()
	const first, minute, day = 1767225600, 60, 24 * 60 * 60
	c, samples := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0"), e2e.Samples{}
	for at := int64(0); at < 6*day; at += minute {
		if at < 2*day || slices.Contains(minutes, at/minute%30) {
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

func TestAnHourlyMeterAndAResumedSeriesHaveTheirLookBackWarning(t *testing.T) {
	t.Parallel()
	const first, hour = 1767225600, 60 * 60
	c, samples := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0"), e2e.Samples{}
	for i := range int64(24) {
		samples[e2e.Point{Name: "kw", Time: (first + i*hour + 300) * 1000}] = 1
	}
	c.Save(samples)
	noon := fmt.Sprint(first + 12*hour)
	expect(t, "an instant", post(t, c, "/api/v1/query", "query", "sum(kw)", "time", noon, "lookback_delta", "16m"), 200, "lie 1h or more apart")
	rest := post(t, c, "/api/v1/export", "match[]", "kw", "start", fmt.Sprint(first), "end", fmt.Sprint(first+24*hour), "step", "1m",
		"after", `{"__name__":"kw"}`, "after_time", noon+"000")
	expect(t, "the rest of a series", rest, 200, "lie 1h or more apart")

	c.Save(e2e.Samples{{Name: "kw", Time: (first + 660) * 1000}: 1})
	hours := post(t, c, "/api/v1/query_range", "query", "sum(kw)", "start", fmt.Sprint(first), "end", noon, "step", "1h")
	expect(t, "beside an extra reading", hours, 200, "or more apart")
}
