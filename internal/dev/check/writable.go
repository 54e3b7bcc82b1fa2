package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/lab"
	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// checkWritable requires that writes go on while each shard lacks a replica. A storm cannot
// show that: its faults end by themselves, and one may begin before the last one's fence is lifted.
func (c *checker) checkWritable(ctx context.Context, r *rand.Rand, storm lab.Storm) error {
	if !storm.Fence {
		return c.lab.Without(ctx, r, func() { c.requireWrites(ctx) })
	}
	// Every server now learns of the last deletion, without which the manual allows a 503.
	c.requireWrites(ctx)
	restarted := make(chan error)
	go func() { restarted <- c.lab.RestartInTurn(ctx, r) }()
	for i := 0; ; i++ {
		select {
		case err := <-restarted:
			return err
		default:
			server := c.servers[i%len(c.servers)]
			answer := c.writeEverywhere(ctx, server)
			c.tally.Require(record.Writable, answer.status == http.StatusNoContent || ctx.Err() != nil,
				"at %v, during an orderly restart, %s answered %+v", time.Now(), server, answer)
		}
	}
}

// requireWrites requires that each query server soon saves a write to all shards.
func (c *checker) requireWrites(ctx context.Context) {
	for _, server := range c.servers {
		began, answer := time.Now(), c.writeEverywhere(ctx, server)
		for answer.status != http.StatusNoContent && time.Since(began) < c.cfg.Patience && ctx.Err() == nil {
			c.tally.Count("writes sent again while a replica was away", 1)
			lab.Sleep(ctx, 100*time.Millisecond)
			answer = c.writeEverywhere(ctx, server)
		}
		c.history.Info("write to all shards", "server", server, "ms", time.Since(began).Milliseconds(), "status", answer.status)
		c.tally.Require(record.Writable, answer.status == http.StatusNoContent || ctx.Err() != nil,
			"at %v, %s has saved nothing for %v: %+v", time.Now(), server, c.cfg.Patience, answer)
	}
}

// writeEverywhere sends a new sample for so many series that every shard has some. No query selects them.
func (c *checker) writeEverywhere(ctx context.Context, server string) receipt {
	batch, sample := make([]wire.Series, 20*(c.cfg.Shards+c.cfg.Splits)), wire.Sample{Time: time.Now().UnixMilli()}
	for i := range batch {
		labels := wire.FromMap(map[string]string{"run": c.run + "-everywhere", "number": fmt.Sprint(i)})
		batch[i] = wire.Series{Labels: labels, Samples: []wire.Sample{sample}}
	}
	ctx, cancel := context.WithTimeout(ctx, c.cfg.Patience)
	defer cancel()
	header, body := wire.WriteV1(batch)
	return c.api.postWrite(ctx, server+"/api/v1/write", header, body)
}
