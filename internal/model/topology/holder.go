package topology

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
)

// A Holder has a process's current topology. A query or a call takes one snapshot, and works on that to its end.
// Each snapshot has Node values of its own, so nodes are compared with Node.Is, and maps are keyed by name.
type Holder struct {
	current atomic.Pointer[Topology]
	// changed is closed when current is replaced.
	changed atomic.Pointer[chan struct{}]
	ahead   chan *Node
}

// Hold returns a Holder that begins with t.
func Hold(t *Topology) *Holder {
	h := &Holder{ahead: make(chan *Node, 1)}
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
	if next.Shards < h.Snapshot().Shards {
		return errors.New("the new topology has fewer shards, which never merge")
	}
	h.current.Store(next)
	close(*h.changed.Swap(new(make(chan struct{}))))
	return nil
}

// Changed returns a channel that is closed once a later Snapshot may differ from one that is taken after this call.
func (h *Holder) Changed() <-chan struct{} { return *h.changed.Load() }

// LagsBehind says that a node has shown signs of a later layout. It is nil if a client has.
func (h *Holder) LagsBehind(node *Node) {
	select {
	case h.ahead <- node:
	default: // the caller says so again for as long as it needs that layout
	}
}

// Ahead yields the nodes that were passed to LagsBehind, for whoever fetches layouts.
func (h *Holder) Ahead() <-chan *Node { return h.ahead }

// layoutWait is how long a node waits for a count of shards that its caller knows already.
const layoutWait = 2 * time.Second

// AsOf is Topology.AsOf for a count that a node or a client has stated, where 0 is the first.
func (h *Holder) AsOf(ctx context.Context, count int, statedBy *Node) (*Topology, error) {
	t := h.Snapshot()
	if count = cmp.Or(count, t.FirstShards()); count < t.FirstShards() {
		return nil, fault.New(fault.BadRequest, "the cluster has never had %d shards, since it began with %d", count, t.FirstShards())
	}
	for began := time.Now(); t.Shards < count; t = h.Snapshot() {
		if h.LagsBehind(statedBy); !timing.Sleep(ctx, layoutWait/200) || time.Since(began) > layoutWait {
			return nil, fault.New(fault.Unavailable, "the request is for %d shards, and this server knows of %d", count, t.Shards)
		}
	}
	return t.AsOf(count), nil
}
