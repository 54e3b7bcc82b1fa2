package promql_test

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

// A server opens a plan again after a refusal, or after a brief run that it has cut off.
func TestAPlanThatFailedAtAnyReadAnswersAlikeWhenOpenedAgain(t *testing.T) {
	t.Parallel()
	data := newTree([]stored{
		level(t, `kw{meter="m1",site="north"}`, 0, 1, 10), level(t, `kw{meter="m1"}`, 0, 1, 10),
		level(t, `kv{meter="m1",site="north"}`, 0, 1, 3), level(t, `kv{meter="m2",site="south",__unit__="kV"}`, 0, 1, 4),
	}, 1)
	for _, query := range []string{
		`sum(label_replace(kw{site="north"} or kw{site=""}, "site", "north", "", ""))`,
		`sum(label_replace(kw{site=""} or kw{site="north"}, "site", "north", "", ""))`,
		`sum(label_replace(kw{site="north"} or kw{site=""}, "site", "north", "", "")) + sum(abs(kv))`,
		`sum(abs({site="north"})) + sum(abs(kv))`,
		`sum(label_replace(kv, "site", "x", "", "")) * scalar(sum(abs(kw))) * scalar(max(kv))`,
	} {
		req := stream.Query{PromQL: query, Request: stream.Request{Shards: []int{0}}}
		var want string
		for failing := 0; ; failing++ { // the first round has no failure
			plan, err := promql.Compile(req, selector.Unlimited())
			if err != nil {
				t.Fatal(err)
			}
			reads := 0
			open := func(req stream.Request) stream.Source {
				if reads++; reads == failing {
					return refused{}
				}
				return data.below(req)
			}
			got := outcome(plan.Open(data.env(), req.Request, open))
			if failing == 0 {
				want = got
			} else if reads < failing {
				break
			} else if got = outcome(plan.Open(data.env(), req.Request, open)); got != want {
				t.Errorf("after its read %d has failed, %s gives %s, and not %s", failing, query, got, want)
			}
		}
	}
}

type refused struct{}

func (refused) Next() (stream.Record, error) {
	return nil, fault.New(fault.MemoryBudget, "retry later")
}

func (refused) Close() {}

// outcome returns a source's values and its error as text.
func outcome(source stream.Source) (text string) {
	defer source.Close()
	for {
		piece, err := source.Next()
		if errors.Is(err, io.EOF) {
			return text
		}
		if err != nil {
			return text + err.Error()
		}
		points, err := piece.Samples(new(chunk.Decoder))
		text += fmt.Sprintf("%q %v %v; ", piece.Key(), points.Values, err)
	}
}
