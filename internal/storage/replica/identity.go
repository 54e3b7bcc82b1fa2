package replica

import (
	"context"
	"encoding/binary"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A machine that was replaced may boot again, and then two processes have one name. If both counted, each could
// make a quorum with another peer. So a replica takes requests only from the incarnation that answers its own calls,
// which go to the address in its topology.

// twinPause is how long a process that was refused stays out of its shard, before it asks again.
const twinPause = 30 * time.Second

// recognise returns nil if a request has come from the process that answers at its sender's address.
func (s *session) recognise(ctx context.Context, sender raft.Header) error {
	known := &s.incarnations[sender.From]
	if known.Load() == sender.Incarnation {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	answering, err := s.identify(ctx, sender.From)
	if err != nil { // if it has moved, its next request is taken
		address := "an unknown address"
		if node := s.peers.node(sender.From); node != nil {
			address = s.cfg.Locate(node)
		}
		return fault.New(fault.Unavailable, "%s cannot call this node back at %s, its address there: %s",
			s.cfg.Self.Name, address, fault.From(err).Message)
	}
	known.Store(answering)
	if answering != sender.Incarnation {
		return wire.ErrTwin
	}
	return nil
}

// identify returns the incarnation that answers at a peer's address.
func (s *session) identify(ctx context.Context, peer int) (uint64, error) {
	reply, err := s.peers.Call(ctx, peer, wire.Identify, nil)
	if err != nil {
		return 0, err
	}
	return parseIncarnation(reply)
}

func parseIncarnation(encoded []byte) (uint64, error) {
	if len(encoded) != 8 {
		return 0, errMalformed
	}
	return binary.LittleEndian.Uint64(encoded), nil
}

// askStatus greets a peer apart from the loop, and returns the status that it has now.
func (s *session) askStatus(ctx context.Context, peer int) (raft.Status, error) {
	greeting, err := ask(ctx, s.loop, func() func() []byte {
		return func() []byte {
			hello := raft.Header{Kind: raft.Hello, Status: s.node.Status()}
			return s.encode(envelope{Message: raft.Message{Header: hello}}, false)
		}
	})
	if err != nil {
		return raft.Status{}, err
	}
	encoded, err := s.peers.Call(ctx, peer, wire.Raft, greeting)
	if err != nil {
		return raft.Status{}, err
	}
	reply, err := s.decode(s.view.Load().occupants[peer], encoded)
	return reply.Status, err
}

// askCommit asks a peer how far it has committed.
func (s *session) askCommit(ctx context.Context, peer int) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	status, err := s.askStatus(ctx, peer)
	return status.Commit.Index, err
}

func (s *session) answerIdentify(context.Context, int, []byte) ([]byte, error) {
	return binary.LittleEndian.AppendUint64(nil, s.view.Load().Incarnation), nil
}
