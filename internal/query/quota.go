package query

import (
	"context"

	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/token"
)

// awaitPlace holds a token to its number of large queries. Nobody knows beforehand whether a query is large, so it takes
// a place if one is free. Otherwise it is tried as a small one, whose delivery is returned.
func (r *Result) awaitPlace() (small *delivery, err error) {
	quota, job := r.who.Sender.Queries(), r.who.Sender.Job
	if quota == nil {
		return nil, nil
	}
	leave := quota.TryEnter(job, r.part)
	if leave == nil {
		if small = r.runIfSmall(r.ctx); small != nil {
			return small, nil
		}
		if leave, err = quota.Enter(r.ctx, job, r.part); err != nil {
			return nil, err
		}
	}
	context.AfterFunc(r.ctx, leave)
	return nil, nil
}

// partOf takes a request as its client has made it.
func partOf(req stream.Request) token.Part {
	part := token.Part{After: req.After.Key, Through: req.Through}
	if len(req.Shards) == 1 || req.Thin > 1 || req.Tally != nil {
		part.Kind = token.Light
	}
	return part
}
