package export

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/native"
)

const (
	// A history covers what a socket can hold unacknowledged, which by Linux's default is 4 MiB.
	historyBytes  = 5 << 20
	historyFrames = 16
	// A client asks for a stuck frame well within historyTime. After that it has only stopped reading.
	historyTime = 2 * time.Second
	// All histories together may take this part of the Elastic memory.
	historyShare = 4
)

// A history holds the last frames of one stripe, so that the client can have them again on another
// connection if this one is stuck. A stuck stripe takes no more frames, so its history keeps the right ones.
type history struct {
	allowance *semaphore.Weighted // shared by the server's histories

	mu        sync.Mutex
	frames    []frame
	memory    *flow.Reservation
	expiry    *time.Timer
	isWriting bool // the stripe still uses the newest frame
	retired   bool
}

func newHistory(ledger *flow.Ledger, allowance *semaphore.Weighted) *history {
	h := &history{allowance: allowance, memory: ledger.Empty(flow.Elastic)}
	h.mu.Lock() // clear reads the timer
	defer h.mu.Unlock()
	h.expiry = time.AfterFunc(historyTime, h.clear)
	return h
}

// keep takes the bytes of a frame that is about to be written out of their buffer, if there is memory
// for them. The caller can then give that buffer back at once, and calls release after the write.
func (h *history) keep(f frame) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	size := int64(cap(f.records.Bytes))
	for len(h.frames) == historyFrames || h.memory.Bytes()+size > historyBytes {
		h.dropOldest()
	}
	for !h.reserve(size) {
		if len(h.frames) == 0 {
			return false
		}
		h.dropOldest()
	}
	f.records = f.records.Detach()
	h.frames, h.isWriting = append(h.frames, f), true
	h.expiry.Reset(historyTime)
	return true
}

// release says that the newest frame has been written.
func (h *history) release() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.isWriting = false
	h.expiry.Reset(historyTime)
}

func (h *history) reserve(bytes int64) bool {
	if !h.allowance.TryAcquire(bytes) {
		return false
	}
	if h.memory.Resize(h.memory.Bytes()+bytes) != nil {
		h.allowance.Release(bytes)
		return false
	}
	return true
}

func (h *history) dropOldest() {
	oldest := h.frames[0].records
	size := int64(cap(oldest.Bytes))
	oldest.Release()
	h.frames = slices.Delete(h.frames, 0, 1)
	_ = h.memory.Resize(h.memory.Bytes() - size) // shrinking cannot fail
	h.allowance.Release(size)
}

// find copies the payload of a frame into dst, if h has it.
func (h *history) find(sequence uint64, dst *flow.Buffer) (native.Kind, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, f := range h.frames {
		if f.sequence == sequence {
			dst.Bytes = append(dst.Bytes, f.payload...)
			return f.kind, true
		}
	}
	return 0, false
}

// clear frees the frames that have been written.
func (h *history) clear() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for len(h.frames) > 1 || len(h.frames) == 1 && !h.isWriting {
		h.dropOldest()
	}
	h.expiry.Stop()
}

// retire says that no more frames will come.
func (h *history) retire() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.retired = true
}

// isExpired reports whether h is empty, and will stay so.
func (h *history) isExpired() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.retired && len(h.frames) == 0
}
