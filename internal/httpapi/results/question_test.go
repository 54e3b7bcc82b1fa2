package results

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

func TestAQueryThatKnowsItsStepIsNotComputedInParts(t *testing.T) {
	today := chunk.WindowStart(time.Now().UnixMilli())
	for text, isSplit := range map[string]bool{"avg_over_time(kw[1d]) * 86400": true, "avg_over_time(kw[1d]) * step()": false} {
		q := question{req: stream.Query{PromQL: text, Step: day, Request: stream.Request{Start: today - 5*day, End: today + day}}}
		q.who.Plan = must(promql.Compile(q.req, selector.Unlimited()))
		if _, _, isWorthIt := q.settled(); isWorthIt != isSplit {
			t.Errorf("%s is remembered in part: %t", text, isWorthIt)
		}
	}
}
