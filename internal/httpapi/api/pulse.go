package api

import (
	"net/http"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/format/native"
)

// A pulse sends heartbeats while a handler waits for the tree, so that its client
// can tell a slow result from a frozen server. It costs nothing at other times.
type pulse struct {
	beat func()

	mu    sync.Mutex
	timer *time.Timer
	on    bool
}

// newPulse returns a pulse for the time before the status is known. It is silent
// unless the client has asked, since many cannot skip an interim response.
func newPulse(w http.ResponseWriter, r *http.Request) *pulse {
	if r.Header.Get(native.HeartbeatHeader) == "" || !r.ProtoAtLeast(1, 1) {
		return &pulse{}
	}
	return &pulse{beat: func() { w.WriteHeader(http.StatusProcessing) }}
}

// during beats while wait runs. Only then may beat use the response, and wait may not.
func (p *pulse) during(wait func()) {
	if p.beat != nil {
		p.set(true)
		defer p.set(false)
	}
	wait()
}

func (p *pulse) set(on bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch p.on = on; {
	case !on:
		p.timer.Stop()
	case p.timer == nil:
		p.timer = time.AfterFunc(native.HeartbeatInterval, p.fire)
	default:
		p.timer.Reset(native.HeartbeatInterval)
	}
}

func (p *pulse) fire() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.on {
		p.beat()
		p.timer.Reset(native.HeartbeatInterval)
	}
}
