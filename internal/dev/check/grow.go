package check

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/lab"
	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// grow splits a shard at some moment of a storm. It interrupts the command, and runs it again until that succeeds.
func (c *checker) grow(ctx context.Context, r *rand.Rand, storm lab.Storm) error {
	lab.Sleep(ctx, time.Duration(r.Int64N(int64(storm.Length)/2+1)))
	ctx, cancel := context.WithTimeout(ctx, storm.Length+2*c.cfg.Patience) // the last fault may take one to end
	defer cancel()
	args := []string{"grow", fmt.Sprint("--shards=", storm.GrowTo)}
	short, interrupt := context.WithTimeout(ctx, time.Duration(r.IntN(1000))*time.Millisecond)
	defer interrupt()
	o := c.operate(short, r, args...)
	for ; o.err != nil && ctx.Err() == nil; lab.Sleep(ctx, 200*time.Millisecond) {
		o = c.operate(ctx, r, args...)
	}
	c.tally.Require(record.Grown, o.err == nil, "at %v: %v", time.Now(), o.err)
	return o.err
}

// eachShard divides queries among the shards that the cluster has now.
func (c *checker) eachShard(ctx context.Context, queries ...wire.Query) (parts []wire.Query, _ error) {
	var count struct {
		Now   int `json:"shard_count"`
		First int
	}
	attempts := 0
	err := c.persist(ctx, "counting the shards", func(ctx context.Context) outcome {
		attempts++
		response, err := c.api.request(ctx, http.MethodGet, c.roots[attempts%len(c.roots)]+"/api/v1/export/shards", http.Header{}, nil)
		if err != nil {
			return outcome{err: err}
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return outcome{failure: &wire.Failure{Code: response.Status}}
		}
		return outcomeOf(json.NewDecoder(response.Body).Decode(&count))
	})
	for _, q := range queries {
		if count.Now > count.First {
			q.ShardCount = count.Now
		}
		for shard := range count.Now {
			q.Shard = &shard
			parts = append(parts, q)
		}
	}
	return parts, err
}
