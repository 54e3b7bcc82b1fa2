package gate

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A siege begins when a client waits, and half of the slots have been held for siegeSilence without a first request.
	// A crowd of honest clients does not do that, however slow the server is.
	siegeSilence = 2 * time.Second
	siegeTime    = time.Minute
	// siegePatience replaces patience for first requests. Each step of a handshake gets it anew.
	siegePatience = 500 * time.Millisecond
)

// A siege is a time in which connections that never send a request would keep all others out.
// Their slots then turn over ten times as fast, and so does the kernel's backlog.
type siege struct {
	checks *time.Ticker
	end    atomic.Pointer[time.Time]

	mu        sync.Mutex
	newcomers map[*conn]time.Time // that owe their first request, and when they got their slots
}

// patience returns how long a client has for its first request while others wait.
func (s *siege) patience() time.Duration {
	if end := s.end.Load(); end != nil && time.Now().Before(*end) {
		return siegePatience
	}
	return patience
}

func (s *siege) admit(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.newcomers[c] = time.Now()
}

func (s *siege) forget(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.newcomers, c)
}

// check is called while a client waits for one of so many slots.
func (s *siege) check(slots int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var silent []*conn
	for c, admitted := range s.newcomers {
		if time.Since(admitted) >= siegeSilence {
			silent = append(silent, c)
		}
	}
	if len(silent) < slots/2 {
		return
	}
	s.end.Store(new(time.Now().Add(siegeTime)))
	for _, c := range silent {
		c.hurry()
	}
}
