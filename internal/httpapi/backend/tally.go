package backend

import (
	"context"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

// tallyShardWait is short, since every caller can do without a tally.
const tallyShardWait = time.Second

// TallyOf returns the query for the tally of the written samples that a request reads.
func TallyOf(read stream.Request) stream.Query {
	return stream.Query{Request: stream.Request{
		Selectors: read.Selectors, Start: max(read.Start, series.MinTime), End: min(read.End, series.MaxTime),
		Shards: read.Shards, ShardCount: read.ShardCount, ShardWait: min(read.ShardWait, tallyShardWait),
		Tally: &stream.Bounds{After: read.After, Through: read.Through},
	}}
}

// Tally adds up the shards' answers to such a query.
func (open Opener) Tally(ctx context.Context, req stream.Query, who query.Client) (all stream.ShardTally, _ error) {
	source, err := open(ctx, req, who)
	if err != nil {
		return all, err
	}
	defer source.Close()
	for record, err := range Records(ctx, source) {
		if err != nil {
			return all, err
		}
		if record.Kind() == stream.Tallied {
			all = all.With(record.Tallied())
		}
	}
	return all, nil
}
