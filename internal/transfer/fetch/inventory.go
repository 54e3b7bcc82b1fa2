package fetch

import (
	"context"
	"strconv"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// AllWritten is the query for every sample but the generated ones.
func AllWritten() Query {
	return Query{Match: []string{selector.Everything}, Written: true, Start: series.MinTime, End: series.MaxTime}
}

// Shape asks how the cluster's series are placed.
func (c *Client) Shape(ctx context.Context) (shape task.Shape, _ error) {
	err := c.ask(ctx, 0, Form(task.ShapePath, AllWritten().values()), &shape)
	return shape, err
}

// RetainedFrom returns the retention cutoff, or series.MinTime. It fails if the shards disagree by more than a day.
func (c *Client) RetainedFrom(ctx context.Context) (int64, error) {
	return c.RetainedOn(ctx, nil, 0)
}

// RetainedOn is RetainedFrom for some shards, numbered as when the cluster had shardCount. No shards means all.
func (c *Client) RetainedOn(ctx context.Context, shards []int, shardCount int) (int64, error) {
	query := AllWritten()
	if len(shards) > 0 {
		query.Shards, query.ShardCount = shards, shardCount
	}
	cutoff, _, err := c.askCutoff(ctx, query, query.values())
	return cutoff, err
}

// IsOccupied reports whether query has any sample.
func (c *Client) IsOccupied(ctx context.Context, query Query) (bool, error) {
	var answer task.Occupied
	err := c.ask(ctx, 0, Form(task.OccupiedPath, query.values()), &answer)
	return answer.Any, err
}

// ShardTallies returns a task.Tallies for a query of all its ShardCount shards.
func (c *Client) ShardTallies(ctx context.Context, query Query) ([]*stream.Tally, error) {
	var answer task.Tallies
	values := query.values()
	values.Set("shard_count", strconv.Itoa(query.ShardCount))
	err := c.ask(ctx, 0, Form(task.TalliesPath, values), &answer)
	if err == nil && len(answer.Shards) != query.ShardCount {
		err = fault.New(fault.Internal, "the server has tallied %d of %d shards", len(answer.Shards), query.ShardCount)
	}
	return answer.Shards, err
}
