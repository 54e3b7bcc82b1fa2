package quorum

import (
	"io"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// Tally returns the source to use in place of a reader whose request asks for a tally.
func (q *Reader) Tally() stream.Source { return &shardTally{Reader: q} }

// A shardTally yields the tally of two of a shard's replicas. Each saved write is on one of them, so if they
// agree, both have it. If they differ, only reading the samples tells which are saved, and that is left to the client.
type shardTally struct {
	*Reader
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
