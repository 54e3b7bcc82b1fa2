package token

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
)

// A query waits placeWait for a place, since those that hold one may be small, and about to end.
const placeWait, placePoll = time.Second, 10 * time.Millisecond

// A QueryQuota has a place for each large query that a token may run at once. The parts of one job share a place, as far as it holds them.
type QueryQuota struct {
	token            *atomic.Pointer[Token]
	waiting, refused atomic.Int64

	mu    sync.Mutex
	jobs  map[string][]*jobPlace
	taken int64 // places in all
}

// TryEnter takes a place if one is free, and no other query waits for it. Otherwise it returns nil.
func (q *QueryQuota) TryEnter(job string, part Part) (leave func()) {
	return q.enter(job, &part, q.waiting.Load())
}

// Enter waits briefly for a place, and then fails with fault.MemoryBudget, which clients know to wait out.
func (q *QueryQuota) Enter(ctx context.Context, job string, part Part) (leave func(), _ error) {
	q.waiting.Add(1)
	defer q.waiting.Add(-1)
	for began := time.Now(); time.Since(began) < placeWait; {
		if leave := q.enter(job, &part, 0); leave != nil {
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

func (q *QueryQuota) enter(job string, part *Part, ahead int64) (leave func()) {
	if job == "" {
		job = rand.Text()
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	i := slices.IndexFunc(q.jobs[job], func(p *jobPlace) bool { return p.add(part) })
	if i < 0 {
		if limit := q.token.Load().MaxExports; limit > 0 && q.taken+ahead >= limit {
			return nil
		}
		i, q.jobs[job] = len(q.jobs[job]), append(q.jobs[job], new(jobPlace))
		q.jobs[job][i].add(part)
		q.taken++
	}
	p := q.jobs[job][i]
	return func() { q.leave(job, p, part) }
}

func (q *QueryQuota) leave(job string, p *jobPlace, part *Part) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if p.remove(part); !p.isEmpty() {
		return
	}
	q.taken--
	if q.jobs[job] = slices.DeleteFunc(q.jobs[job], (*jobPlace).isEmpty); len(q.jobs[job]) == 0 {
		delete(q.jobs, job)
	}
}
