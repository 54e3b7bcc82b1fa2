package prom

import (
	"context"
	"net/http"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

// A coverage is which shards an answer lacks, and which it has unconfirmed.
//
// An export goes on past a shard that fails, and says where that ends. But a sum with half of a shard in it would mean
// nothing. So here a query runs as if no shard might be missing. If one is, the query runs again from its start, without
// all those that have no quorum. Once some of the answer has been sent, it can only fail.
type coverage struct {
	allowsPartial        bool
	missing, unconfirmed []int
	// shardCount says what their numbers mean. A root that restarts while the map is away may not know of a growth yet.
	shardCount int
}

// read takes allow_partial, allow_unconfirmed and shard_wait from a form.
func (c *coverage) read(form *params.Form, req *stream.Query) error {
	err := form.ReadMissingShards(req)
	c.allowsPartial, req.AllowPartial, req.IsRetried = req.AllowPartial, false, req.AllowPartial
	return err
}

// note takes any record of the answer.
func (c *coverage) note(record stream.Record) {
	if record.Kind() == stream.Unconfirmed {
		c.unconfirmed = append(c.unconfirmed, record.Shard())
	}
}

// withoutMissing calls run until no shard of its request lacks a quorum, if the client has allowed that and out has not begun.
func (s *server) withoutMissing(ctx context.Context, c *coverage, out *respond.Compressor, req stream.Query, run func(stream.Query) error) error {
	if !c.allowsPartial {
		return run(req)
	}
	t := s.topology.Snapshot()
	c.shardCount = t.Shards
	for req.ShardCount = t.Shards; ; c.unconfirmed = nil {
		err := run(req)
		if !fault.Is(err, fault.ShardUnavailable) || out.HasBegun() {
			return err
		}
		before := query.ShardsOf(t, req.Request)
		drop := func(shards []int) {
			for _, shard := range shards {
				if slices.Contains(req.Shards, shard) {
					req.DropShard(shard)
					c.missing = append(c.missing, shard)
				}
			}
		}
		req.Shards = before
		if drop(fault.From(err).Shards); len(req.Shards) == len(before) {
			return err
		}
		others, err := s.missingNow(ctx, req)
		if err != nil {
			return err
		}
		drop(others)
	}
}

// missingNow returns those of a request's shards that have no quorum, and does not wait for them. They have had the first one's wait.
func (s *server) missingNow(ctx context.Context, req stream.Query) (shards []int, _ error) {
	probe := query.CutoffProbe(req.Shards, series.MaxTime)
	probe.ShardCount, probe.AllowPartial, probe.AllowUnconfirmed, probe.ShardWait = req.ShardCount, true, req.AllowUnconfirmed, 0
	source, err := s.open(ctx, probe, query.Client{Scope: selector.Unlimited(), Purpose: "missing shards"}) // it reads only gaps
	if err != nil {
		return nil, err
	}
	defer source.Close()
	for record, err := range backend.Records(ctx, source) {
		if err != nil {
			return nil, err
		}
		if record.Kind() == stream.Gap {
			shards = append(shards, record.Shard())
		}
	}
	return shards, nil
}

// setHeaders names the shards that are known so far: in the response's headers, or in its trailers once it has begun.
func (c *coverage) setHeaders(out *respond.Compressor) {
	for header, shards := range map[string][]int{result.MissingShardsHeader: c.missing, result.UnconfirmedShardsHeader: c.unconfirmed} {
		if len(shards) == 0 {
			continue
		}
		if out.HasBegun() {
			header = http.TrailerPrefix + header
		}
		out.Header().Set(header, result.JoinShards(shards, ","))
		out.Header().Set("Cache-Control", "no-store")
	}
}

// send writes a part of a long answer.
func (c *coverage) send(out *respond.Compressor, part []byte) error {
	if !out.HasBegun() {
		c.setHeaders(out)
	}
	_, err := out.Write(part)
	return clientGone(err)
}

// report names all the shards of an answer that has ended, and returns the warnings that do so in its body.
func (c *coverage) report(out *respond.Compressor) (warnings []string) {
	c.setHeaders(out)
	return result.PartialWarnings(c.missing, c.unconfirmed, c.shardCount)
}
