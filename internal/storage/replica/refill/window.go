package refill

import (
	"slices"
	"sync"
	"time"
)

const (
	callsInFlight = 8
	// leastPartBytes keeps a copy going behind a queue that others have built.
	leastPartBytes, firstPartBytes = 4 << 10, 16 << 10
	// allowedQueue is how much a copy may add to a round trip, besides half of the usual one.
	allowedQueue = 2 * time.Millisecond
	// The usual round trip is the median of so many calls for the least parts. It is measured every probeEvery.
	probeCalls, probeEvery = 8 * callsInFlight, 10 * time.Second
)

// A window sizes the parts of a copy, so that they fill the path but not its queues, in which writes would wait.
// It grows while a call takes little longer than it does on the empty path. Any goroutine may use it.
// journal/copies-that-yield.md has the alternatives.
type window struct {
	mu                  sync.Mutex
	bytes, most, urgent int
	// usual holds until probeAt. From then on, probes gathers the times for the next.
	usual   time.Duration
	probeAt time.Time
	probes  []time.Duration
}

// newWindow returns one that keeps all but one of aheadBatches in flight at most, and one batch while it is urgent.
func newWindow(batchBytes int) *window {
	urgent := max(batchBytes/callsInFlight, min(batchBytes, leastPartBytes))
	most := min((aheadBatches-1)*urgent, batchBytes)
	return &window{bytes: min(firstPartBytes, most), most: most, urgent: urgent}
}

func (w *window) partBytes(isUrgent bool) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case isUrgent:
		return min(w.urgent, w.most)
	case time.Now().After(w.probeAt):
		return min(leastPartBytes, w.most)
	default:
		return w.bytes
	}
}

// observe takes the time of a call for so many bytes.
func (w *window) observe(bytes int, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case time.Now().After(w.probeAt):
		w.noteProbe(bytes, took)
	case took < w.usual*3/2+allowedQueue:
		w.bytes += w.bytes / 32
	default:
		w.bytes -= w.bytes / 32
	}
	w.bytes = min(max(w.bytes, leastPartBytes), w.most)
}

func (w *window) noteProbe(bytes int, took time.Duration) {
	if bytes <= leastPartBytes {
		w.probes = append(w.probes, took)
	}
	if len(w.probes) == probeCalls {
		slices.Sort(w.probes)
		w.usual, w.probeAt, w.probes = w.probes[probeCalls/2], time.Now().Add(probeEvery), w.probes[:0]
	}
}

// limit keeps all later parts to so many bytes.
func (w *window) limit(bytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.bytes, w.most = min(w.bytes, bytes), bytes
}
