package check

import (
	"context"
	"math/rand/v2"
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

// awaitCutoffs returns when every shard answers an export from a time with a status: 400 before its cutoff, or 200.
func (c *checker) awaitCutoffs(ctx context.Context, start int64, want int) {
	whole := c.written()
	whole.Start, whole.End = start, start
	queries, _ := c.eachShard(ctx, whole) // the tally has its failure
	for _, q := range queries {
		status := 0
		for began := time.Now(); status != want && ctx.Err() == nil && time.Since(began) < c.cfg.Patience; {
			if response, err := c.api.postQuery(ctx, c.roots[0]+"/api/v1/export", q); err == nil {
				status = response.StatusCode
				response.Body.Close()
			}
			lab.Sleep(ctx, 20*time.Millisecond)
		}
		c.tally.Require(record.Expires, status == want, "shard %d answers an export from %d with %d, not %d", *q.Shard, start, status, want)
	}
}

// mistypeRetention gives all replicas a retention that hides the older samples, and replaces a disk of each shard
// meanwhile. Then it corrects the setting, after which the round's readings require that every sample is back.
func (c *checker) mistypeRetention(ctx context.Context, r *rand.Rand) error {
	const typo = 2 * 24 * hour
	if err := c.lab.SetRetention(ctx, r, typo*time.Millisecond); err != nil {
		return err
	}
	c.awaitCutoffs(ctx, c.now-2*typo, http.StatusBadRequest)
	if err := c.lab.ReplaceDisks(ctx, r); err != nil {
		return err
	}
	recent := c.written()
	recent.Start = time.Now().UnixMilli() - typo + hour
	err := c.persist(ctx, "reading what has not expired", func(ctx context.Context) outcome {
		return c.export(ctx, "recent", pick(r, c.roots), recent, 0)
	})
	if err != nil {
		return err
	}
	if err := c.lab.SetRetention(ctx, r, retention()); err != nil {
		return err
	}
	c.awaitCutoffs(ctx, earliest, http.StatusOK)
	return c.lab.ReplaceDisks(ctx, r)
}

// expiredSeries returns a series whose one sample lies before the cutoff. Its group spreads it over the shards.
func (c *checker) expiredSeries(group string) wire.Series {
	labels := wire.FromMap(map[string]string{"run": c.run, "group": group, "expired": "yes"})
	return wire.Series{Labels: labels, Samples: []wire.Sample{{Time: expired}}}
}
