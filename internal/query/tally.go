package query

import (
	"errors"
	"io"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/merge"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A shardTally yields the tally of two of a shard's replicas. Each saved write is on one of them, so if they
// agree, both have it. If they differ, only reading the samples tells which are saved, and that is left to the client.
type shardTally struct {
	*quorum
	isSent bool
}

// Next implements stream.Source.
func (t *shardTally) Next() (stream.Record, error) {
	if t.isSent {
		return nil, io.EOF
	}
	a, b, err := t.heads()
	if err != nil {
		return nil, err
	}
	if a == nil || b == nil || a.Kind() != stream.Tallied || b.Kind() != stream.Tallied {
		return nil, fault.New(fault.Internal, "a replica of shard %d has sent no tally", t.shard)
	}
	t.isSent = true
	if t.req.Version {
		both, isConfirmed := a.Tallied().Version.Beside(b.Tallied().Version)
		return stream.AppendTallied(nil, t.shard, stream.ShardTally{Version: both, Unconfirmed: !isConfirmed}), nil
	}
	return stream.AppendTallied(nil, t.shard, stream.ShardTally{
		Tally: a.Tallied().Tally, Unconfirmed: a.Tallied() != b.Tallied(),
		Edit: max(t.standing(t.data).Edit, t.standing(t.second()).Edit),
	}), nil
}

// A residueTally yields one record for one of a query's shards: the sum of the shards that have its series now.
type residueTally struct {
	stream.Source
	shard  int
	isSent bool
}

func (r *streamRun) openTally(residue series.Residue, req stream.Request) stream.Source {
	if req.After.Covers(stream.TalliedAt(residue.Remainder)) {
		return merge.New()
	}
	return &residueTally{Source: r.openResidue(residue, req), shard: residue.Remainder}
}

// Next implements stream.Source.
func (t *residueTally) Next() (stream.Record, error) {
	for sum := (stream.ShardTally{}); !t.isSent; {
		switch part, err := t.Source.Next(); {
		case errors.Is(err, io.EOF):
			t.isSent = true
			return stream.AppendTallied(nil, t.shard, sum), nil
		case err != nil:
			return nil, err
		default:
			sum = sum.With(part.Tallied())
		}
	}
	return nil, io.EOF
}
