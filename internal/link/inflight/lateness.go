package inflight

import (
	"sync"
	"time"
)

const (
	// A call is late if it takes leastAllowance longer than usual, and adds an allowanceShare-th to its client's wait.
	leastAllowance = 20 * time.Millisecond
	allowanceShare = 6
	// Calls are late if over lateShare of the recent ones are. So one sick machine of many makes nothing yield.
	lateShare = 0.25
	// The recent calls are those of about recentTime, but at least leastCalls.
	recentTime = 200 * time.Millisecond
	leastCalls = 8
	// The usual time follows calls within usualTime, and within driftTime if they have met a large result.
	usualTime, driftTime = time.Second, 5 * time.Minute
)

// A Call is one that a client has waited for.
type Call struct {
	// Took is its round trip, and Queued how long such calls wait before they leave.
	Took, Queued time.Duration
	// MetResult says that its callee was sending a large result.
	MetResult bool
}

// Lateness tells whether large results make a server's calls late. It compares the calls that have met such a result
// with those that have not. So what the results do not cause, be it a long path, jitter or an overload, holds none back.
// It is safe for concurrent use.
type Lateness struct {
	mu    sync.Mutex
	last  time.Time
	usual time.Duration
	late  float64 // the share of the recent calls
}

// Observe takes a call that has just ended, and reports whether it is one of many late ones.
func (l *Lateness) Observe(c Call) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.last.IsZero() {
		l.usual = c.Took
	}
	gap := time.Since(l.last)
	l.last = time.Now()
	weight := func(span time.Duration) float64 { return min(1./leastCalls, gap.Seconds()/span.Seconds()) }

	late, span := 0., usualTime
	if c.MetResult && c.Took > l.usual {
		span = driftTime
		if c.Took > l.usual+max(leastAllowance, (c.Queued+l.usual)/allowanceShare) {
			late = 1
		}
	}
	l.usual += time.Duration(weight(span) * float64(c.Took-l.usual))
	l.late += weight(recentTime) * (late - l.late)
	return late > 0 && l.late > lateShare
}
