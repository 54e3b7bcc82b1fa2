package check

import (
	"context"
	"net/http"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/lab"
	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// A cluster that the run starts has its retention cutoff a little before the run's oldest samples, which lie around
// 1970. So a cutoff that one node's clock or setting has moved shows as lost samples and refused writes.
const (
	year = 365 * 24 * hour

	earliest = -2 * year // where queries of all time start
	cutoff   = -3 * year
	expired  = -4 * year // the time of samples that must be refused
)

func retention() time.Duration { return time.Since(time.UnixMilli(cutoff)) }

// awaitCutoffs returns when every shard refuses to be read from before the cutoff.
func (c *checker) awaitCutoffs(ctx context.Context) {
	for shard := range c.cfg.Shards {
		q, refused := c.written(), false
		q.Start, q.Shard = expired, &shard
		for began := time.Now(); !refused && ctx.Err() == nil && time.Since(began) < c.cfg.Patience; {
			if response, err := c.postQuery(ctx, c.roots[0]+"/api/v1/export", q); err == nil {
				refused = response.StatusCode == http.StatusBadRequest
				response.Body.Close()
			}
			lab.Sleep(ctx, 20*time.Millisecond)
		}
		c.tally.Require(record.Expires, refused, "shard %d can be read from before its retention cutoff", shard)
	}
}

// expiredSeries returns a series whose one sample lies before the cutoff. Its group spreads it over the shards.
func (c *checker) expiredSeries(group string) wire.Series {
	labels := wire.FromMap(map[string]string{"run": c.run, "group": group, "expired": "yes"})
	return wire.Series{Labels: labels, Samples: []wire.Sample{{Time: expired}}}
}
