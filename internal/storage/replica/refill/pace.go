package refill

import "time"

const (
	// A copy's rate is measured over paceSpan. If it has spent over busyShare of that at its disk, the disk is its limit.
	paceSpan, busyShare = time.Second, 0.75
	// Until fillTime, its writes may only be filling caches.
	fillTime = 250 * time.Millisecond
	// It then keeps to diskShare of its best rate, and tries for more after paceTime.
	diskShare, paceTime = 0.88, 2 * time.Minute
)

// A pacer keeps a copy below the limit of the disk that it fills. A cloud volume that is at its limit holds back every
// write, also those of its other nodes' logs, however little the copy has queued. It is for one goroutine.
type pacer struct {
	// Since from, the copy has written so many bytes, and has been at its disk for busy.
	from  time.Time
	bytes int
	busy  time.Duration
	// best is the highest rate of a span, in bytes a second. It bounds the copy until then, if that is set.
	best  float64
	until time.Time
}

// restAfter takes a write that has just ended, and returns how long to wait before the next.
func (p *pacer) restAfter(now time.Time, bytes int, took time.Duration) time.Duration {
	if p.from.IsZero() || !p.until.IsZero() && now.After(p.until) {
		*p = pacer{from: now.Add(fillTime)}
	}
	if p.best == 0 && now.Before(p.from) {
		return 0
	}
	p.bytes, p.busy = p.bytes+bytes, p.busy+took
	span := now.Sub(p.from)
	if !p.until.IsZero() {
		due := time.Duration(float64(p.bytes) / (diskShare * p.best) * float64(time.Second))
		span += min(max(due-span, 0), paceSpan) // the best may be that of a stall, and a long rest would lose the snapshot
	}
	next := p.from.Add(span)
	if span >= paceSpan {
		if p.until.IsZero() && p.busy.Seconds() > busyShare*span.Seconds() {
			p.until = now.Add(paceTime)
		}
		p.best = max(p.best, float64(p.bytes)/span.Seconds())
		p.from, p.bytes, p.busy = next, 0, 0
	}
	return next.Sub(now)
}
