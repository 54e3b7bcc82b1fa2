package token

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
)

// A query waits placeWait for a place, since those that hold one may be small, and about to end.
const placeWait, placePoll = time.Second, 10 * time.Millisecond

// A QueryQuota has a place for each large query that a token may run at once. The queries of one job share a place.
type QueryQuota struct {
	token            *atomic.Pointer[Token]
	waiting, refused atomic.Int64

	mu   sync.Mutex
	jobs map[string]int // the number of queries in each
}

// TryEnter takes a place if one is free, and no other query waits for it. Otherwise it returns nil.
func (q *QueryQuota) TryEnter(job string) (leave func()) { return q.enter(job, q.waiting.Load()) }

// Enter waits briefly for a place, and then fails with fault.MemoryBudget, which clients know to wait out.
func (q *QueryQuota) Enter(ctx context.Context, job string) (leave func(), _ error) {
	q.waiting.Add(1)
	defer q.waiting.Add(-1)
	for began := time.Now(); time.Since(began) < placeWait; {
		if leave := q.enter(job, 0); leave != nil {
			return leave, nil
		}
		if !timing.Sleep(ctx, placePoll) {
			return nil, context.Cause(ctx)
		}
	}
	q.refused.Add(1)
	t := q.token.Load()
	return nil, fault.New(fault.MemoryBudget, "the token %s is at its limit of large queries at once, which is %d; retry later", t.Name, t.MaxExports)
}

func (q *QueryQuota) enter(job string, ahead int64) (leave func()) {
	if job == "" {
		job = rand.Text()
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if limit := q.token.Load().MaxExports; limit > 0 && q.jobs[job] == 0 && int64(len(q.jobs))+ahead >= limit {
		return nil
	}
	q.jobs[job]++
	return func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		if q.jobs[job]--; q.jobs[job] == 0 {
			delete(q.jobs, job)
		}
	}
}
