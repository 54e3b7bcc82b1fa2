package respond

import (
	"context"
	"errors"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/priority"
	"kestrelgrid.example/sluice/internal/httpapi/gate"
)

// A client is dropped if it takes longer than StallLimit to accept stallBytes.
const (
	StallLimit = 2 * time.Minute
	stallBytes = 1 << 20
)

// A Writer sends a streamed response, and fails once its reader has stalled for StallLimit.
type Writer struct {
	slice    priority.Slice
	response http.ResponseWriter
	control  *http.ResponseController
	written  int64
	// blocked is how long writes have waited for the client, since written last passed a multiple of stallBytes.
	blocked time.Duration
	// request is the context of a request whose connection is told how much is coming.
	request context.Context

	mu          sync.Mutex
	interrupted bool
}

// NewWriter returns a Writer for w.
func NewWriter(w http.ResponseWriter) *Writer {
	return &Writer{response: w, control: http.NewResponseController(w)}
}

// NewBulkWriter is NewWriter for a caller that flushes after each Write, or run of Writes.
func NewBulkWriter(w http.ResponseWriter, r *http.Request) *Writer {
	out := NewWriter(w)
	out.request = r.Context()
	return out
}

// Write passes p to the response. Its last few kilobytes may stay buffered until Flush.
func (w *Writer) Write(p []byte) (int, error) {
	total := 0
	for part := range slices.Chunk(p, stallBytes) {
		w.slice.Check()
		began := w.extend()
		if w.request != nil {
			gate.Expect(w.request, len(part))
		}
		n, err := w.response.Write(part)
		total += n
		w.count(n, began)
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

// Flush sends what is buffered.
func (w *Writer) Flush() error {
	defer w.count(0, w.extend())
	return w.control.Flush()
}

// Header returns the response's headers.
func (w *Writer) Header() http.Header { return w.response.Header() }

// Written returns the number of bytes written. While it is 0, the status is still open.
func (w *Writer) Written() int64 { return w.written }

// Abort sends what is buffered and cuts the connection without the final chunk,
// so that no client takes the response for whole. It does not return.
func (w *Writer) Abort() {
	_ = w.Flush() // the connection is lost either way
	panic(http.ErrAbortHandler)
}

// Interrupt makes writes fail soon after ctx ends, even one that is blocked, and
// leaves just time for a last line. The handler calls stop before it returns.
func (w *Writer) Interrupt(ctx context.Context) (stop func()) {
	const grace = 500 * time.Millisecond
	done := make(chan struct{})
	unregister := context.AfterFunc(ctx, func() {
		defer close(done)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.interrupted = true
		_ = w.control.SetWriteDeadline(time.Now().Add(grace)) // a closed connection fails the write
	})
	return func() {
		if !unregister() {
			<-done
		}
	}
}

// Stalled reports whether err, from Write or Flush, is due to StallLimit.
func (w *Writer) Stalled(err error) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Is(err, os.ErrDeadlineExceeded) && !w.interrupted
}

// extend gives the next write what is left of StallLimit, and returns the time. A pause between writes is not the client's.
func (w *Writer) extend() (now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now = time.Now()
	if !w.interrupted {
		_ = w.control.SetWriteDeadline(now.Add(StallLimit - w.blocked)) // a closed connection fails the write
	}
	return now
}

// count notes a write of n bytes that began then.
func (w *Writer) count(n int, began time.Time) {
	w.blocked += time.Since(began)
	if w.written%stallBytes+int64(n) >= stallBytes {
		w.blocked = 0
	}
	w.written += int64(n)
}
