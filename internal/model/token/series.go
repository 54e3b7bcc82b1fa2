package token

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// A Minute counts the minutes since a SeriesQuota began.
type Minute int64

// keptMinutes are the current minute and the hour before it, so no hour ever has more series than the limit.
const keptMinutes = 61

// A SeriesQuota counts the series that a token begins.
type SeriesQuota struct {
	token  *atomic.Pointer[Token]
	origin time.Time

	mu sync.Mutex
	// taken is a ring that ends with the minute now, and recent is its sum.
	taken          [keptMinutes]int64
	now            Minute
	recent         int64
	begun, refused int64
}

// CountsAll reports whether the quota must hear of every new series, even if that slows a backfill.
// It is false for a nil quota, and for the tokens of the grants file, which have no limits.
func (q *SeriesQuota) CountsAll() bool { return q != nil && q.token.Load().Hash != "" }

// Take allows one new series, unless the token is at its limit. The caller then calls Settle.
func (q *SeriesQuota) Take() (_ Minute, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.advance(); q.isAtLimit() {
		q.refused++
		return 0, false
	}
	q.taken[q.now%keptMinutes]++
	q.recent++
	return q.now, true
}

// Settle counts a series that Take has allowed, or gives it back. Otherwise a sender's retries during an outage would
// use up its limit, and it would then drop its samples.
func (q *SeriesQuota) Settle(taken Minute, mayHaveBegun bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if mayHaveBegun {
		q.begun++
	} else if q.now-taken < keptMinutes {
		q.taken[taken%keptMinutes]--
		q.recent--
	}
}

// Refusal says why Take has failed.
func (q *SeriesQuota) Refusal() string {
	t := q.token.Load()
	return fmt.Sprintf("the series is new, and the token %s is at its limit of %d new series an hour", t.Name, t.MaxNewSeries)
}

func (q *SeriesQuota) advance() {
	now := Minute(time.Since(q.origin) / time.Minute)
	for q.now = max(q.now, now-keptMinutes); q.now < now; {
		q.now++
		q.recent -= q.taken[q.now%keptMinutes]
		q.taken[q.now%keptMinutes] = 0
	}
}

func (q *SeriesQuota) isAtLimit() bool {
	limit := q.token.Load().MaxNewSeries
	return limit > 0 && q.recent >= limit
}

func (q *SeriesQuota) usage() Usage {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.advance()
	return Usage{NewSeries: q.begun, RecentSeries: q.recent, RefusedSeries: q.refused, IsAtLimit: q.isAtLimit() && !q.token.Load().IsRevoked()}
}
