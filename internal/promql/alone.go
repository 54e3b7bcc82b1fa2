package promql

import (
	"context"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// OpenAlone is Open without a tree, for a reference. It takes what raw yields as one shard, and uses memory freely.
func (p *Plan) OpenAlone(ctx context.Context, req stream.Request, raw Opener) stream.Source {
	env := unlimited(ctx.Err)
	return p.Open(env, req, func(req stream.Request) stream.Source {
		if req.Stage == nil {
			return raw(req)
		}
		return OpenShard(env, req, raw)
	})
}

// Totals returns the counts and the checksum of what OpenAlone gives for req.
func Totals(ctx context.Context, req stream.Query, raw Opener) (series.Totals, error) {
	plan, err := Compile(req, selector.Unlimited())
	if err != nil {
		return series.Totals{}, err
	}
	result := plan.OpenAlone(ctx, req.Request, raw)
	defer result.Close()
	var tally series.Tally
	err = (&Env{Working: ctx.Err}).drain(result, func(piece stream.Record) error {
		summary := piece.Summary()
		tally.Add(piece.Key(), summary.Count, summary.Sum)
		return nil
	})
	return tally.Totals(), err
}
