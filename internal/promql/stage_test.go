package promql_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

// stagesOf returns a query's plan, and the requests with a stage that it sends.
func stagesOf(t *testing.T, query string) (plan *promql.Plan, sent []stream.Request) {
	req, empty := stream.Query{PromQL: query, Request: stream.Request{Shards: []int{0}}}, newTree(nil, 1)
	plan, err := promql.Compile(req, selector.Unlimited())
	if err != nil {
		t.Fatal(err)
	}
	source := plan.Open(empty.env(), req.Request, func(req stream.Request) stream.Source {
		if req.Stage != nil {
			sent = append(sent, req)
		}
		return empty.below(req)
	})
	defer source.Close()
	for err == nil {
		_, err = source.Next()
	}
	return plan, sent
}

func TestAPlanDeclaresTheTextInItsStages(t *testing.T) {
	t.Parallel()
	for _, text := range []string{"x", "<", "\x02", "\u2028", "ø"} {
		for _, form := range []string{
			"sum by (%q) (m)", "topk without (%q) (1, m)", "m + on (%q) m", "abs({%q})", `label_join(m, "a", %q, "b")`,
			`label_join(m, "a", "", %q)`, `label_replace(m, %q, "", "", "")`, `label_replace(m, "a", %q, "", "")`,
			`label_replace(m, "a", "", "b", %q)`,
		} {
			plan, sent := stagesOf(t, fmt.Sprintf(form, strings.Repeat(text, 10_000)))
			size := 0
			for _, req := range sent {
				size += len(req.Stage)
			}
			if declared := plan.StageBytes(); size > declared || size < declared/2 {
				t.Errorf("%s with %q sends %d bytes, and declares %d", form, text, size, declared)
			}
		}
	}
}

// Its parent then tries a spare, which may be of the later release.
func TestALeafRefusesWhatALaterReleaseHasAdded(t *testing.T) {
	t.Parallel()
	_, sent := stagesOf(t, "sum(abs(rate(m[5m])) * (1 + 2))")
	tree := newTree(meters(1, 1, func(int) float64 { return 1 }), 1)
	for _, known := range []string{`"sum"`, `"abs"`, `"rate"`, `"*"`, `"+"`} {
		req := sent[0]
		req.Stage = bytes.Replace(req.Stage, []byte(known), []byte(`"later"`), 1)
		source := promql.OpenShard(tree.env(), req, tree.raw)
		if _, err := source.Next(); !fault.Is(err, fault.Unavailable) {
			t.Errorf("in place of %s: %v", known, err)
		}
		source.Close()
	}
}

// Releases without these functions refuse an unknown field, but not an unknown value.
func TestMinOfAndMaxOfTravelInAFieldOfTheirOwn(t *testing.T) {
	t.Parallel()
	for query, want := range map[string]bool{"m * min_of(1, 2)": true, "m * max_of(1, 2)": true, "m * (1 + 2)": false} {
		if _, sent := stagesOf(t, query); bytes.Contains(sent[0].Stage, []byte(`"IsCall":`)) != want {
			t.Errorf("%s travels as %s", query, sent[0].Stage)
		}
	}
}
