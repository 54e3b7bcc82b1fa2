package replica

import (
	"context"
	"encoding/binary"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A replica that restarts must hear both peers. If the link to one is cut, a leader can add it anew. But if both ends of
// the link have restarted, there is no leader. The third replica then passes their Raft calls on, so that each gets the
// other's own answer, and recovers exactly as it would over the link.

// Both calls take the ids of the sender and the receiver, of 8 bytes each, and then a Raft request. They return its reply.
const (
	forwardCall   = "shard.forward"   // to the third replica
	forwardedCall = "shard.forwarded" // from there to the receiver
)

var errNotBetween = fault.New(fault.Unavailable, "it does not know those nodes as its two peers")

// mayForward reports whether the third replica should carry the calls to a peer.
func (m *messenger) mayForward(peer int) bool {
	_, isReachable := m.node.Peer(raft.Third(m.self, peer))
	return m.node.Role() == raft.Recovering && m.node.Leader() == raft.None && m.node.Excluded() == raft.None && isReachable
}

// forward makes a Raft call to a peer through the third replica.
func (m *messenger) forward(ctx context.Context, peer int, node raft.NodeID, request []byte) ([]byte, error) {
	ends := binary.LittleEndian.AppendUint64(nil, uint64(m.peers.view.Load().Node))
	ends = binary.LittleEndian.AppendUint64(ends, uint64(node))
	return m.peers.Call(ctx, raft.Third(m.self, peer), forwardCall, append(ends, request...))
}

// open returns the Raft request in a message, if that goes from the node in one seat to the node in another.
func (m *messenger) open(message []byte, from, to int) (envelope, error) {
	v := m.peers.view.Load()
	if len(message) < 16 || binary.LittleEndian.Uint64(message) != uint64(v.occupants[from]) ||
		binary.LittleEndian.Uint64(message[8:]) != uint64(v.occupants[to]) {
		return envelope{}, errNotBetween
	}
	e, err := m.decode(v.occupants[from], message[16:])
	if err == nil && e.From != from {
		err = errNotBetween
	}
	return e, err
}

// answerForward calls the sender back, which the receiver cannot do.
func (s *session) answerForward(ctx context.Context, from int, message []byte) ([]byte, error) {
	to := raft.Third(s.self, from)
	e, err := s.messenger.open(message, from, to)
	if err == nil {
		err = s.identities.recognise(ctx, e.Header)
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout+time.Duration(s.cfg.limits.batchBytes)*time.Second/slowestLink)
	defer cancel()
	return s.peers.Call(ctx, to, forwardedCall, message)
}

func (s *session) answerForwarded(ctx context.Context, via int, message []byte) ([]byte, error) {
	e, err := s.messenger.open(message, raft.Third(s.self, via), s.self)
	if err != nil {
		return nil, err
	}
	return s.answerEnvelope(ctx, e, true)
}
