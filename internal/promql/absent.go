package promql

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/stream"
)

// absentShards have missed one of the searches that come before a partial result. Their series are unchecked,
// so they stay out of the result even if they come back, and nothing waits for them again.
type absentShards []int

// leftOutOf returns a tree that reads none of a.
func (a *absentShards) leftOutOf(tree Opener) Opener {
	return func(req stream.Request) stream.Source {
		for _, shard := range *a {
			req.DropShard(shard)
		}
		return tree(req)
	}
}

// notedIn returns a tree for the searches, which adds its gaps to a.
func (a *absentShards) notedIn(tree Opener) Opener {
	return a.leftOutOf(func(req stream.Request) stream.Source { return gapWatch{tree(req), a} })
}

// sendGaps names those of a that req asks for. A result that is opened again asks for none that it has named.
func (a *absentShards) sendGaps(req stream.Request, send func(stream.Record) error) error {
	for _, shard := range *a {
		if slices.Contains(req.Shards, shard) {
			if err := send(stream.AppendGap(nil, shard, req.After)); err != nil {
				return err
			}
		}
	}
	return nil
}

type gapWatch struct {
	stream.Source
	absent *absentShards
}

func (w gapWatch) Next() (stream.Record, error) {
	record, err := w.Source.Next()
	if err == nil && record.Kind() == stream.Gap {
		*w.absent = append(*w.absent, record.Shard())
	}
	return record, err
}
