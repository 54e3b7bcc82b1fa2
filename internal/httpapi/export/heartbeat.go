package export

import (
	"cmp"
	"net/http"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/format/native"
)

// A heartbeat beats while a handler waits for the tree, so that its client
// can tell a slow result from a frozen server. It costs nothing at other times.
type heartbeat struct {
	beat func()
	// interval is native.HeartbeatInterval if it is zero.
	interval time.Duration

	mu    sync.Mutex
	timer *time.Timer
	on    bool
}

// newHeartbeat returns the heartbeat that r asks for, for the time before its result begins.
// inBody sends one in the response's body, and is nil if its format has no room for any.
func newHeartbeat(w http.ResponseWriter, r *http.Request, inBody func()) *heartbeat {
	switch asked := r.Header.Get(native.HeartbeatHeader); {
	case asked == native.HeartbeatsInBody:
		return &heartbeat{beat: inBody}
	case asked != "" && r.ProtoAtLeast(1, 1):
		return &heartbeat{beat: func() { w.WriteHeader(http.StatusProcessing) }}
	}
	return &heartbeat{}
}

// during beats while wait runs. Only then may beat use the response, and wait may not.
func (h *heartbeat) during(wait func()) {
	if h.beat != nil {
		h.set(true)
		defer h.set(false)
	}
	wait()
}

func (h *heartbeat) set(on bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.on = on
	switch {
	case !on:
		h.timer.Stop()
	case h.timer == nil:
		h.interval = cmp.Or(h.interval, native.HeartbeatInterval)
		h.timer = time.AfterFunc(h.interval, h.fire)
	default:
		h.timer.Reset(h.interval)
	}
}

func (h *heartbeat) fire() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.on {
		h.beat()
		h.timer.Reset(h.interval)
	}
}
