package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

var errUnknownStore = errors.New("its store is not known to be of this shard's history")

// A peerSet is a session's peer.Set. Every call to a peer goes through it.
type peerSet struct {
	network Network
	nodes   [raft.Size]*topology.Node
	view    *atomic.Pointer[view]
}

func (p *peerSet) Call(ctx context.Context, slot int, method string, request []byte) ([]byte, error) {
	return p.network.Call(ctx, p.nodes[slot], method, request)
}

func (p *peerSet) Name(slot int) string { return p.nodes[slot].Name }

func (p *peerSet) Sources() []int {
	sources := p.view.Load().sources
	return slices.DeleteFunc(sources[:], func(slot int) bool { return slot == raft.None })
}

// Check fails if the peer is away, or its store may hold what an override has given up.
func (p *peerSet) Check(slot int) error {
	v := p.view.Load()
	if slices.Contains(v.sources[:], slot) {
		return nil
	}
	return cmp.Or(v.away[slot], errUnknownStore)
}

// lastReceipt returns when a peer was last known to be reading calls.
func (p *peerSet) lastReceipt(slot int) time.Time { return p.network.LastReceipt(p.nodes[slot]) }
