package retention_test

import (
	"encoding/json"
	"net/url"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestAPlainResumeAfterRetentionWasRaisedCountsTheSameDays(t *testing.T) {
	const differs = "the rest counts more days than the first series"
	knownbug.Expect(t, differs, func(t *testing.T) {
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
		if first.Values[0] < 10 && strings.Contains(export(), `"values":[10]`) {
			t.Error(differs)
		}
	})
}
