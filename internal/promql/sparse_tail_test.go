package promql

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

const tailMinute, tailEnd = 60_000, 20 * 60 * 60_000

// judge evaluates a query on one series up to tailEnd, and returns the plan with its verdict.
func judge(t *testing.T, query string, samples chunk.Samples, start int64) *Plan {
	req := stream.Query{PromQL: query, Step: 5 * tailMinute, CheckLookback: true, Request: stream.Request{Start: start, End: tailEnd}}
	plan, err := Compile(req, selector.Unlimited())
	if err != nil {
		t.Fatal(err)
	}
	key, _ := series.KeyFromMap(map[string]string{"__name__": "kw"})
	raw := func(req stream.Request) stream.Source {
		return records(func(emit func(stream.Record) error) error {
			if part := samples.Between(req.Start, req.End); part.Len() > 0 {
				return emit(stream.AppendPiece(nil, key, part.Summarize(), new(chunk.Encoder).Append(nil, part)))
			}
			return nil
		}).source()
	}
	env := unlimited(t.Context().Err)
	env.Sparse, env.SparseTail = plan.NoteSparse, plan.NoteSparseTail
	source := plan.Open(env, req.Request, func(req stream.Request) stream.Source { return OpenShard(env, req, raw) })
	defer source.Close()
	for err == nil {
		_, err = source.Next()
	}
	if err != io.EOF { //nolint:errorlint // an error that wraps it is a failure
		t.Fatal(err)
	}
	return plan
}

func TestOnlyARangeWithinTheSparseTailGainsAWarning(t *testing.T) {
	for _, query := range []string{"kw", "kw offset 1h"} {
		gained := 0
		for seed := range uint64(40) {
			// The meter reports each minute, with outages, and then slows down. Some stop before the end.
			r := rand.New(rand.NewPCG(seed, 0))
			slowFrom, stop := r.Int64N(tailEnd), tailEnd-r.Int64N(2)*r.Int64N(tailEnd/4)
			var samples chunk.Samples
			for at := int64(0); at < stop; at += tailMinute {
				if samples.Append(at, 1); at > slowFrom && r.IntN(4) > 0 || r.IntN(200) == 0 {
					at += (9 + 5*int64(samples.Len()%3)) * tailMinute
				}
			}
			whole := judge(t, query, samples, 0)
			for start := int64(0); start < tailEnd && whole.SparseInterval() == 0; start += 35 * tailMinute {
				if judge(t, query, samples, start).SparseInterval() == 0 {
					continue
				}
				if gained++; start < tailEnd-whole.SparseTail().Milliseconds() {
					t.Fatalf("%s, seed %d: the last %v are sparse, and the tail is %v", query, seed, milliseconds(tailEnd-start), whole.SparseTail())
				}
			}
		}
		if gained == 0 {
			t.Errorf("%s: no range has gained a warning", query)
		}
	}
}

func TestAnOutageGivesNoLongTail(t *testing.T) {
	for _, outageEnd := range []int64{tailEnd / 2, tailEnd} {
		var samples chunk.Samples
		for at := int64(0); at <= tailEnd; at += tailMinute {
			if at <= outageEnd-30*tailMinute || at >= outageEnd {
				samples.Append(at, 1)
			}
		}
		if tail := judge(t, "kw", samples, 0).SparseTail(); tail > time.Hour {
			t.Errorf("half an hour without samples gives a tail of %v", tail)
		}
	}
}
