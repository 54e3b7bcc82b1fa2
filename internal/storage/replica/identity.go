package replica

import (
	"context"
	"encoding/binary"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A machine that was replaced may boot again, and then two processes have one name. If both counted, each could
// make a quorum with another peer. So a replica takes requests only from the incarnation that answers its own calls,
// which go to the address in its topology.

// twinPause is how long a process that was refused stays out of its shard, before it asks again.
const twinPause = 30 * time.Second

// identities knows which process answers at each peer's address. Any goroutine may use it.
type identities struct {
	// name is this replica's, and locate is that of its Config.
	name   string
	locate func(*topology.Node) string
	peers  *peerSet
	// known holds the incarnation that last answered for each seat.
	known [raft.Size]atomic.Uint64
}

// recognise returns nil if a request has come from the process that answers at its sender's address.
func (i *identities) recognise(ctx context.Context, sender raft.Header) error {
	known := &i.known[sender.From]
	if known.Load() == sender.Incarnation {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	answering, err := i.identify(ctx, sender.From)
	if err != nil { // if it has moved, its next request is taken
		address := "an unknown address"
		if node := i.peers.node(sender.From); node != nil {
			address = i.locate(node)
		}
		return fault.New(fault.Unavailable, "%s cannot call this node back at %s, its address there: %s",
			i.name, address, fault.From(err).Message)
	}
	known.Store(answering)
	if answering != sender.Incarnation {
		return wire.ErrTwin
	}
	return nil
}

// identify returns the incarnation that answers at a peer's address.
func (i *identities) identify(ctx context.Context, peer int) (uint64, error) {
	reply, err := i.peers.Call(ctx, peer, wire.Identify, nil)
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

func (s *session) answerIdentify(context.Context, int, []byte) ([]byte, error) {
	return binary.LittleEndian.AppendUint64(nil, s.view.Load().Incarnation), nil
}
