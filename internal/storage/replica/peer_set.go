package replica

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/peer"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

var errUnknownStore = errors.New("its store is not known to be of this shard's history")

// A peerSet is a session's peer.Set. Every call to a peer goes through it.
type peerSet struct {
	network Network
	nodes   *topology.Holder
	shard   int
	view    *atomic.Pointer[view]
}

func (p *peerSet) Call(ctx context.Context, slot int, method string, request []byte) ([]byte, error) {
	return p.callNode(ctx, p.view.Load().occupants[slot], method, request)
}

func (p *peerSet) callNode(ctx context.Context, id raft.NodeID, method string, request []byte) ([]byte, error) {
	node := p.nodes.Snapshot().NodeByID(uint64(id))
	if node == nil {
		return nil, fault.New(fault.Unavailable, "it has been added to the cluster, and the map has yet to say where it is")
	}
	return p.network.Call(ctx, node, method, request)
}

// node returns the occupant of a seat, or nil if the topology lacks it.
func (p *peerSet) node(slot int) *topology.Node {
	return p.nodes.Snapshot().NodeByID(uint64(p.view.Load().occupants[slot]))
}

func (p *peerSet) Name(slot int) string { return nameOf(p.nodes, p.view.Load().occupants[slot]) }

func nameOf(nodes *topology.Holder, id raft.NodeID) string {
	if node := nodes.Snapshot().NodeByID(uint64(id)); node != nil {
		return node.Name
	}
	return fmt.Sprintf("node %x", uint64(id))
}

func (p *peerSet) Sources() []int {
	v, name := p.view.Load(), p.nodes.Snapshot().Layout().Learners[p.shard].Source
	sources := v.sources
	switch planned := slices.IndexFunc(v.occupants[:], func(id raft.NodeID) bool { return nameOf(p.nodes, id) == name }); {
	case !v.isGuest, planned == raft.None, planned == sources[0], v.away[planned] != nil:
	case planned == sources[1]:
		slices.Reverse(sources[:])
	default:
		return nil // the learner's source has yet to answer
	}
	return slices.DeleteFunc(sources[:], func(slot int) bool { return slot == raft.None })
}

// Check fails if the peer is away, or its store is not known to be of this history.
func (p *peerSet) Check(slot int) error {
	v := p.view.Load()
	if slices.Contains(v.sources[:], slot) {
		return nil
	}
	return cmp.Or(v.away[slot], errUnknownStore)
}

// seating returns a set whose only source is a guest, as if that had its seat.
func (p *peerSet) seating(guest raft.NodeID, seat int) *peerSet {
	v, seated := *p.view.Load(), *p
	v.occupants[seat], v.sources = guest, [...]int{seat, raft.None}
	seated.view = new(atomic.Pointer[view])
	seated.view.Store(&v)
	return &seated
}

// storePeers is the peer.Set of the parts that read the peers' stores. From version 5 on, their calls have inHistory
// after their names, and begin with the caller's shard and history, since a peer may restart on any disk between two of them.
type storePeers struct{ *peerSet }

const inHistory = ".in"

// storeName needs the shard, since all shards begin with the same history.
func storeName(shard int, v *view) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, uint32(shard)), uint64(v.History.ID))
}

func (p storePeers) Call(ctx context.Context, slot int, method string, request []byte) ([]byte, error) {
	if v := p.view.Load(); v.Version >= raft.NamesNodes {
		method, request = method+inHistory, append(storeName(p.shard, v), request...)
	}
	return p.peerSet.Call(ctx, slot, method, request)
}

// handleStore registers a call of storePeers.
func (r *Replica) handleStore(method string, h peerHandler) {
	r.handlePeer(method, func(s *session, ctx context.Context, from int, request []byte) ([]byte, error) {
		if s.view.Load().Version >= raft.NamesNodes {
			return nil, peer.ErrOtherStore
		}
		return h(s, ctx, from, request)
	})
	r.handlePeer(method+inHistory, func(s *session, ctx context.Context, from int, request []byte) ([]byte, error) {
		request, isMeant := bytes.CutPrefix(request, storeName(r.cfg.Self.Shard, s.view.Load()))
		if !isMeant {
			return nil, peer.ErrOtherStore
		}
		return h(s, ctx, from, request)
	})
}

// lastReceipt returns when a peer was last known to be reading calls.
func (p *peerSet) lastReceipt(slot int) time.Time {
	if node := p.node(slot); node != nil {
		return p.network.LastReceipt(node)
	}
	return time.Time{}
}
