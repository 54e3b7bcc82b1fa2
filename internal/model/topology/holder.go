package topology

import (
	"errors"
	"sync/atomic"
)

// A Holder has a process's current topology. A query or a call takes one snapshot, and works on that to its end.
// Each snapshot has Node values of its own, so nodes are compared with Node.Is, and maps are keyed by name.
type Holder struct {
	current atomic.Pointer[Topology]
	// changed is closed when current is replaced.
	changed atomic.Pointer[chan struct{}]
}

// Hold returns a Holder that begins with t.
func Hold(t *Topology) *Holder {
	h := new(Holder)
	h.current.Store(t)
	h.changed.Store(new(make(chan struct{})))
	return h
}

// Snapshot returns the current topology, which nobody may change.
func (h *Holder) Snapshot() *Topology { return h.current.Load() }

// Replace makes next the current topology. Only its layout may differ: open links were agreed on the fingerprint.
func (h *Holder) Replace(next *Topology) error {
	if next.Fingerprint() != h.Snapshot().Fingerprint() {
		return errors.New("the new topology is of another cluster, or places series otherwise")
	}
	h.current.Store(next)
	close(*h.changed.Swap(new(make(chan struct{}))))
	return nil
}

// Changed returns a channel that is closed once a later Snapshot may differ from one that is taken after this call.
func (h *Holder) Changed() <-chan struct{} { return *h.changed.Load() }
