package query

import (
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/query/hedge"
)

// watchPeriod is how often a silent node is pinged.
const watchPeriod = time.Second

// A watch keeps silent nodes suspect until they answer, so that no later query has to find them again.
// hedge.Health.Answered says when an answer ends that.
type watch struct {
	health  *hedge.Health
	network *transport.Network

	mu      sync.Mutex
	pings   map[string]func() bool // replaced by review, and never changed
	timer   *time.Timer            // nil while there are no suspects
	stopped bool
}

// start is for each new suspect.
func (w *watch) start() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer == nil {
		w.timer = time.AfterFunc(watchPeriod, w.review)
	}
}

func (w *watch) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stopped = true
}

// review holds no lock while it blames a node, since that may call start.
func (w *watch) review() {
	now, before := time.Now(), w.pings
	pings := make(map[string]func() bool)
	for _, node := range w.health.SilentNodes(now) {
		if answered := before[node.Name]; answered != nil && !answered() {
			w.health.Silent(now, node)
		}
		pings[node.Name] = w.network.Ping(node)
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	w.pings = pings
	if w.stopped || len(w.health.Suspects(now)) == 0 {
		w.timer = nil
	} else {
		w.timer.Reset(watchPeriod)
	}
}
