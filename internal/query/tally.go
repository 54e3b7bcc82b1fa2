package query

import (
	"errors"
	"io"

	"kestrelgrid.example/sluice/internal/model/merge"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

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
