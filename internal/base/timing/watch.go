package timing

import (
	"context"
	"sync"
	"time"
)

// lookEvery is the precision of a Watch.
const lookEvery = 10 * time.Millisecond

// A Watch notices when the process does not run: when it is frozen, swapped out, or starved of cores.
type Watch struct {
	// Began is when the watch was started.
	Began time.Time

	mu      sync.Mutex
	looked  time.Time
	longest time.Duration
}

// StartWatch watches until ctx ends. earlier is a pause that is already known.
func StartWatch(ctx context.Context, earlier time.Duration) *Watch {
	now := time.Now()
	w := &Watch{Began: now, looked: now, longest: earlier}
	go func() {
		for Sleep(ctx, lookEvery) {
			w.LongestPause()
		}
	}()
	return w
}

// LongestPause includes one that has just ended, whichever goroutine wakes first.
func (w *Watch) LongestPause() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	w.longest, w.looked = max(w.longest, now.Sub(w.looked)), now
	return w.longest
}
