package retention_test

import (
	"encoding/json"
	"net/url"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestAPlainResumeAfterRetentionWasRaisedCountsTheSameDays(t *testing.T) {
	c := up(t)
	saveMeters(t, c, 2, 10)
	retain(t, c, 0, 3)
	today := seconds(daysAgo(0))
	form := url.Values{"query": {"sum_over_time(m[30d])"}, "start": {today}, "end": {today}, "step": {"1h"}}
	export := func() string { return e2e.Post(t, c.URL+"/api/v1/export?"+form.Encode(), nil, nil).Text }
	var first struct {
		Metric json.RawMessage
		Values []float64
	}
	must(t, json.NewDecoder(strings.NewReader(export())).Decode(&first))
	retain(t, c, 0, 60)

	form.Set("after", string(first.Metric))
	if rest := export(); first.Values[0] == 10 || !strings.Contains(rest, "add its time to each as cutoff") {
		t.Errorf("the first series counts %v days, and the rest is %s", first.Values, rest)
	}
	form.Set("query", "sum_over_time(m[2d])")
	if rest := export(); !strings.Contains(rest, `"values":[1]`) {
		t.Errorf("steps whose time never expired give %s", rest)
	}
}
