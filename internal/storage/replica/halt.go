package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// If two disks have saved different entries, each side may lack writes that the other has confirmed. So no answer of
// the shard can be trusted, and the replica that notices it halts all three. An operator chooses between the disks.

// The ends of a session in such a shard.
var (
	errContradicted = errors.New("this disk and a peer's have saved different entries, and no override explains it")
	errPeerHalted   = errors.New("a peer has found that the shard's disks have saved different entries")
	// errOverriddenElsewhere follows an override that took replicas for dead which were only cut off.
	errOverriddenElsewhere = errors.New("after an override, other nodes serve this shard too, and may have saved different entries")
)

// haltPeers tells each peer once, so that one which an operator starts again stays up.
func (s *session) haltPeers(ctx context.Context) {
	var calls sync.WaitGroup
	for _, peer := range raft.Peers(s.self) {
		calls.Go(func() {
			for ctx.Err() == nil && s.haltPeer(ctx, peer) != nil {
				timing.Sleep(ctx, maxPause)
			}
		})
	}
	calls.Wait()
}

func (s *session) haltPeer(ctx context.Context, peer int) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	incarnation := binary.LittleEndian.AppendUint64(nil, s.view.Load().Incarnation)
	_, err := s.peers.Call(ctx, peer, wire.Halt, incarnation)
	return err
}

// answerHalt obeys only the process that now answers at the peer's address.
// It fails if the session has ended for another reason, since the next one must hear of it.
func (s *session) answerHalt(ctx context.Context, from int, request []byte) ([]byte, error) {
	incarnation, err := parseIncarnation(request)
	if err != nil {
		return nil, err
	}
	if answering, err := s.identities.identify(ctx, from); err != nil || answering != incarnation {
		return nil, cmp.Or(err, error(wire.ErrTwin))
	}
	if s.End(errPeerHalted); !isFork(context.Cause(s.Ctx)) {
		return nil, s.Ended()
	}
	return nil, nil
}

func isFork(cause error) bool {
	return errors.Is(cause, errContradicted) || errors.Is(cause, errPeerHalted) || errors.Is(cause, errOverriddenElsewhere)
}

// isHalt reports whether a session has ended for a reason that starting again does not remove.
func isHalt(cause error) bool { return isFork(cause) || wire.IsTwin(cause) }

func (s *session) isHalted() bool { return isHalt(context.Cause(s.Ctx)) }

// explainEnd returns the error for a caller of a session that has ended.
func explainEnd(cause error) error {
	switch {
	case errors.Is(cause, context.Canceled):
		return fault.New(fault.Unavailable, "the replica is stopping")
	case isHalt(cause):
		return fault.New(fault.Unavailable, "the replica has halted: %v", cause)
	default:
		return fault.New(fault.Unavailable, "the replica starts again from its disk: %v", cause)
	}
}
