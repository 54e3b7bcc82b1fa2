package placer

import (
	"sync"
	"time"
)

// Unserved tells a node of release fd531f7c from one that is starting. Neither knows the map's calls, but only the
// former goes on so. Any goroutine may use it.
type Unserved struct {
	mu          sync.Mutex
	first, last time.Time
}

// Note takes the outcome of a call.
func (u *Unserved) Note(isUnserved bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	switch now := time.Now(); {
	case !isUnserved:
		u.first, u.last = time.Time{}, time.Time{}
	case now.Sub(u.last) > 2*requestTimeout: // it may be another start
		u.first, u.last = now, now
	default:
		u.last = now
	}
}

// HasLasted reports whether the node seems to be of that release.
func (u *Unserved) HasLasted() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.last.Sub(u.first) >= 2*time.Second
}
