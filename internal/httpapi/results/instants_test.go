package results

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

func TestInstantsOfNeighbouringSecondsAreComputedTogether(t *testing.T) {
	for expression, isShared := range map[string]bool{
		"a": true, "sum by (x) (rate(a[10s]))": true, "topk(1, b > 300)": true, "scalar(max(a)) + time()": true, "timestamp(a) unless b offset 3s > 500": true,
		"absent(a > 700)": true, "max_over_time(sum(a)[7s:2s])": true, "sort_desc(a)": true,
		"a[5s]": false, "a - a @ start()": false, "sort(a) or sort_desc(b)": false,
		// These fail, or warn, at some of the times.
		"(a > 500) + on () (b > 700)": false, "quantile(scalar(max(a)) / 700, b)": false,
	} {
		t.Run(expression, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, cache := newCluster(rand.New(rand.NewPCG(1, 2)))
				for _, samples := range c.series {
					clear(samples)
				}
				for at := time.Now().UnixMilli() - 20*second; at < time.Now().UnixMilli()+10*second; at += 300 {
					samples, _ := c.sample()
					samples[at] = float64(c.IntN(1000))
				}
				b := NewBatcher(New(c.slowly, cache.topology, cache.ledger, nil), nil)
				crowd(func(int) {
					at := time.Now().Truncate(time.Second).UnixMilli()
					req := stream.Query{PromQL: expression, Request: stream.Request{Start: at, End: at}}
					alone := query.Client{Plan: must(compile(&req))}
					want := fmt.Sprint(describe(backend.Records(t.Context(), must(c.slowly(t.Context(), req, alone))), alone.Plan))
					who := query.Client{Plan: must(compile(&req))}
					result, err := b.Open(t.Context(), req, who, compile, false)
					got := fmt.Sprint("", err)
					if err == nil {
						got = fmt.Sprint(describe(result.Records(), who.Plan))
						result.Close()
					}
					if got != want {
						t.Errorf("WRONG ANSWER: got %s, want %s", got, want)
					}
				})
				if shared := testutil.ToFloat64(b.shared); isShared && shared < 29 || cache.ledger.Reserved() > 0 {
					t.Errorf("%v of 30 were shared, and %d bytes are reserved", shared, cache.ledger.Reserved())
				}
			})
		})
	}
}

// slowly is an opener for many goroutines. It only computes, and takes some seconds.
func (c *cluster) slowly(ctx context.Context, req stream.Query, who query.Client) (backend.Source, error) {
	time.Sleep(3*time.Second + time.Microsecond)
	raw := func(req stream.Request) stream.Source { return new(c.pieces(stream.Query{Request: req})) }
	return &frames{Source: who.Plan.OpenAlone(ctx, req.Request, raw)}, nil
}
