package query

import "context"

// awaitPlace holds a token to its number of large queries. Nobody knows beforehand whether a query is large, so it takes
// a place if one is free. Otherwise it is tried as a small one, whose delivery is returned.
func (r *Result) awaitPlace() (small *delivery, err error) {
	quota, job := r.who.Sender.Queries(), r.who.Sender.Job
	if quota == nil {
		return nil, nil
	}
	leave := quota.TryEnter(job)
	if leave == nil {
		if small = r.runIfSmall(r.ctx); small != nil {
			return small, nil
		}
		if leave, err = quota.Enter(r.ctx, job); err != nil {
			return nil, err
		}
	}
	context.AfterFunc(r.ctx, leave)
	return nil, nil
}
