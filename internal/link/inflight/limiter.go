package inflight

import (
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
)

const (
	// LargeFrame is the least frame size whose grants wait in line. Small queries and slow readers stay below it.
	LargeFrame = 64 << 10
	// lease is how long a grant counts. A sender that is dead, or has nothing to send, must not keep the bound spent.
	lease = 100 * time.Millisecond
	// One machine gets at most machineShares times an equal share of the bound.
	machineShares = 2
	// sampleGap is the least time between two probes.
	sampleGap = 5 * time.Millisecond
	// newsGap is the same where frames are small.
	newsGap = 200 * time.Millisecond
)

// A Limiter is one process's line of grants. It is safe for concurrent use.
//
// Grants leave in order of arrival. A merge empties its inputs' frames in the order in which it will
// need the next ones, so that is the forecast of an external merge sort, without a look at any key.
type Limiter struct {
	mu       sync.Mutex
	bound    bound
	flying   int                 // the sum over all streams
	line     []*Stream           // with held credit; those that are needed now stand first
	machines map[string]*machine // of the open streams
	leases   []leased            // in order of their ends
	sampled  time.Time
	timer    *time.Timer
	due      time.Time // of the timer
}

// A machine is where some senders run. Its link has a queue too, which all receivers share.
type machine struct {
	name            string
	streams, flying int
}

type leased struct {
	stream *Stream
	until  time.Time
}

// NewLimiter returns a limiter with nothing in flight.
func NewLimiter() *Limiter {
	l := &Limiter{bound: bound{bytes: firstBound}, machines: make(map[string]*machine)}
	l.timer = time.AfterFunc(time.Hour, func() { l.update(func(time.Time) { l.due = time.Time{} }) })
	l.timer.Stop()
	return l
}

// Observe takes the answer to a probe that the limiter has asked for.
func (l *Limiter) Observe(s Sample) {
	l.update(func(time.Time) { l.bound.observe(s) })
}

// WantsNews reports whether a probe should go with a small grant. A leaf of a wide tree has no large
// frames of its own, but it and the root above it must learn of writes and small queries.
func (l *Limiter) WantsNews() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if now.Sub(l.sampled) < newsGap {
		return false
	}
	l.sampled = now
	return true
}

// Bound returns how many bytes may be in flight.
func (l *Limiter) Bound() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return int(l.bound.bytes)
}

// largestFrame keeps frames small beside the bound, which each grant may pass by two of them.
func (l *Limiter) largestFrame() int {
	return max(2*LargeFrame, flow.BufferSize(int(l.bound.bytes)/8))
}

// update makes a change, and then lets go of all that it allows.
func (l *Limiter) update(change func(now time.Time)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	change(now)
	l.expire(now)
	for at := l.next(); at >= 0; at = l.next() {
		l.release(at, now)
	}
	if len(l.line) == 0 {
		return
	}
	if l.flying >= int(l.bound.bytes) {
		l.bound.binding = true
	}
	if due := l.leases[0].until; l.due.IsZero() || due.Before(l.due) {
		l.due = due
		l.timer.Reset(due.Sub(now))
	}
}

// next returns the place in line of the stream whose credit may leave, or -1.
func (l *Limiter) next() int {
	switch {
	case len(l.line) > 0 && l.line[0].isStarved():
		return 0
	case l.flying >= int(l.bound.bytes):
		return -1
	}
	return slices.IndexFunc(l.line, func(s *Stream) bool { return l.room(s.machine) > 0 })
}

// room returns what may still be asked of a machine. The bound follows most samples, so
// without a share for each, all of it would come to wait at the one machine that is the slowest.
func (l *Limiter) room(m *machine) int {
	bound := int(l.bound.bytes)
	return min(bound-l.flying, machineShares*bound/len(l.machines)-m.flying)
}

// expire writes off the grants whose lease has ended. Afterwards the first lease is that of a grant in flight.
func (l *Limiter) expire(now time.Time) {
	for len(l.leases) > 0 {
		first := l.leases[0]
		if s := first.stream; s.flying > 0 && s.leasedUntil.Equal(first.until) {
			if now.Before(first.until) {
				return
			}
			s.count(-s.flying)
		}
		l.leases[0] = leased{}
		l.leases = l.leases[1:]
	}
}

// release sends a stream's credit, or as much of it as there is room for, but two frames at least.
func (l *Limiter) release(at int, now time.Time) {
	s := l.line[at]
	l.line = slices.Delete(l.line, at, at+1)
	g, frames := s.held, max(2, l.room(s.machine)/s.held.Frame)
	if !s.begun { // a merge cannot begin before it has heard from all its inputs
		s.begun, frames = true, 1
	}
	g.Bytes = min(g.Bytes, frames*g.Frame)
	if s.held.Bytes -= g.Bytes; s.held.Bytes > 0 {
		l.line = append(l.line, s)
	}
	s.count(g.Bytes)
	s.leasedUntil = now.Add(lease)
	l.leases = append(l.leases, leased{s, s.leasedUntil})
	probe := now.Sub(l.sampled) >= sampleGap
	if probe {
		l.sampled = now
	}
	s.send(g, probe)
}
