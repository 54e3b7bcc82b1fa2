package promql_test

import (
	"errors"
	"io"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

// A gapOnly is a stream without series, and with at most one gap.
type gapOnly struct{ gap stream.Record }

func (s *gapOnly) Next() (gap stream.Record, _ error) {
	if gap, s.gap = s.gap, nil; gap == nil {
		return nil, io.EOF
	}
	return gap, nil
}

func (*gapOnly) Close() {}

func TestAShardThatMissesASearchStaysOutOfAPartialResult(t *testing.T) {
	t.Parallel()
	for _, query := range []string{`idelta(({meter="m"} * 1)[2m:1m])`, `abs({meter="m"}) > 5`} {
		req := stream.Query{PromQL: query, Step: minute, Request: stream.Request{End: minute, Shards: []int{0, 1}, AllowPartial: true}}
		plan, err := promql.Compile(req, selector.Unlimited())
		if err != nil {
			t.Fatal(err)
		}
		waits := 0
		result := plan.Open(newTree(nil, 1).env(), req.Request, func(req stream.Request) stream.Source {
			if !slices.Contains(req.Shards, 1) {
				return &gapOnly{}
			}
			if waits++; waits > 1 { // it is back
				return &gapOnly{}
			}
			return &gapOnly{stream.AppendGap(nil, 1, series.Cursor{})}
		})
		gap, err := result.Next()
		if err != nil || gap.Kind() != stream.Gap || gap.Shard() != 1 {
			t.Errorf("%s does not begin with the shard's gap: %v", query, err)
		}
		if _, err := result.Next(); !errors.Is(err, io.EOF) || waits != 1 {
			t.Errorf("%s reads the shard %d times, and ends with %v", query, waits, err)
		}
		result.Close()
	}
}
