package bench

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// A schedule hands groups to senders. At a fixed rate, each request is due at a moment that is set
// beforehand, so a cluster that falls behind gets no rest, and its waits show the whole delay.
type schedule struct {
	groups   []*group
	from, to int64 // minutes
	began    time.Time
	// period is the time that a minute of data takes, or zero if all is due at once.
	period time.Duration
	ramp   time.Duration
	// ready holds the groups whose next minute is due, and whose last is saved. It is closed at the end.
	ready chan *group
	// stop, once it is closed, lets no more requests become due.
	stop chan struct{}

	mu sync.Mutex // for the groups
	// unfinished counts the requests that are due and not saved, less one once no more will be due.
	unfinished atomic.Int64
}

func newSchedule(groups []*group, from, to int64, period time.Duration) *schedule {
	for _, g := range groups {
		g.minute, g.owed = from, 0
	}
	return &schedule{
		groups: groups, from: from, to: to, began: time.Now(), period: period,
		ready: make(chan *group, len(groups)), stop: make(chan struct{}),
	}
}

// due returns when a group's request for a minute is.
func (s *schedule) due(g *group, minute int64) time.Time {
	atFullRate, ramp := (float64(minute-s.from)+g.phase)*float64(s.period), float64(s.ramp)
	if atFullRate < ramp/2 { // the rate rises evenly, so what is due grows with the square of the time
		return s.began.Add(time.Duration(math.Sqrt(2 * atFullRate * ramp)))
	}
	return s.began.Add(time.Duration(atFullRate + ramp/2))
}

// run releases each request when it is due.
func (s *schedule) run(ctx context.Context) {
	defer s.count(-1)
	for minute := s.from; minute < s.to; minute++ {
		for _, g := range s.groups {
			select {
			case <-time.After(time.Until(s.due(g, minute))):
			case <-s.stop:
				return
			case <-ctx.Done():
				return
			}
			s.count(1)
			s.mu.Lock()
			if g.owed++; g.owed == 1 {
				s.ready <- g
			}
			s.mu.Unlock()
		}
	}
}

func (s *schedule) count(change int64) {
	if s.unfinished.Add(change) < 0 {
		close(s.ready)
	}
}

// next returns nil once all is saved.
func (s *schedule) next(ctx context.Context) (*group, error) {
	select {
	case g := <-s.ready:
		return g, ctx.Err()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// saved moves a group on to its next minute.
func (s *schedule) saved(g *group) {
	s.mu.Lock()
	defer s.mu.Unlock()
	g.minute++
	if g.owed--; g.owed > 0 {
		s.ready <- g
	}
	s.count(-1)
}
