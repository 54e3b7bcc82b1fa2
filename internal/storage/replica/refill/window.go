package refill

import (
	"sync"
	"time"
)

const (
	callsInFlight = 4
	// leastPartBytes keeps a copy going behind a queue that others have built.
	leastPartBytes, firstPartBytes = 8 << 10, 32 << 10
	// allowedQueue is how much a copy may add to a round trip, besides half of the quickest.
	allowedQueue = 2 * time.Millisecond
	// A queue delays every call, and jitter only some. So a window shrinks only once no call has been quick for queueTime.
	queueTime = 250 * time.Millisecond
)

// A window sizes the parts of a copy, so that they fill the path but not its queues, in which writes would wait.
// Like LEDBAT, it grows while a call takes little longer than the quickest has. Any goroutine may use it.
// journal/copies-that-yield.md has the alternatives.
type window struct {
	mu          sync.Mutex
	bytes, most int
	quickest    time.Duration
	lastQuick   time.Time
}

// newWindow returns one that keeps at most a batch in flight.
func newWindow(batchBytes int) *window {
	most := max(batchBytes*(aheadBatches-1)/callsInFlight, min(batchBytes, leastPartBytes))
	return &window{bytes: min(firstPartBytes, most), most: most, quickest: snapshotTimeout}
}

func (w *window) partBytes(isUrgent bool) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	if isUrgent {
		return w.most
	}
	return w.bytes
}

// observe takes the time of a call.
func (w *window) observe(took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.quickest = min(w.quickest, took); took < w.quickest*3/2+allowedQueue {
		w.bytes, w.lastQuick = w.bytes+w.bytes/16, time.Now()
	} else if time.Since(w.lastQuick) > queueTime {
		w.bytes -= w.bytes / 8
	}
	w.bytes = min(max(w.bytes, leastPartBytes), w.most)
}

// limit keeps all later parts to so many bytes.
func (w *window) limit(bytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.bytes, w.most = min(w.bytes, bytes), bytes
}
