package replica

import (
	"context"
	"time"

	"kestrelgrid.example/sluice/internal/storage/replica/leadership"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// probeCall makes a replica greet the peer that is not the caller. The request is one byte, which is 1 if the caller's
// own calls to that peer fail. The reply is one byte, which is 1 if the greeting was answered.
const probeCall = "shard.probe"

// A prober carries the probes by which a leader tells a cut link from a dead peer. Package leadership decides when to
// send them, and what follows from them.
type prober struct {
	messenger *messenger
	// leadership may be used only on the loop.
	leadership *leadership.Machine
}

// start sends a probe to a peer. It must be called on the loop.
func (p prober) start(via int) {
	m := p.messenger
	request := flagByte(m.contacts[raft.Third(m.self, via)].unanswered)
	m.loop.Workers.Go(func() {
		ctx, cancel := context.WithTimeout(m.loop.Ctx, leadership.ProbeTimeout+callTimeout)
		defer cancel()
		reach := leadership.Unknown
		switch reply, err := m.peers.Call(ctx, via, probeCall, request); {
		case err == nil && isFlagSet(reply):
			reach = leadership.Reached
		case err == nil:
			reach = leadership.Missed
		}
		m.loop.Tell(func() { p.leadership.Probed(time.Now(), via, reach) })
	})
}

// answer greets the third replica. A greeting passes through that replica's loop, as a leader's call would, so a replica
// whose disk hangs is not reached. Nor is a replica of another history.
func (p prober) answer(ctx context.Context, from int, request []byte) []byte {
	m := p.messenger
	ctx, cancel := context.WithTimeout(ctx, leadership.ProbeTimeout)
	defer cancel()
	status, err := m.askStatus(ctx, raft.Third(m.self, from))
	isReached := err == nil && status.History.ID == m.peers.view.Load().History.ID
	if isReached && isFlagSet(request) {
		m.loop.Tell(func() { p.leadership.Bridged(time.Now()) })
	}
	return flagByte(isReached)
}

func flagByte(isSet bool) []byte {
	if isSet {
		return []byte{1}
	}
	return []byte{0}
}

func isFlagSet(message []byte) bool { return len(message) > 0 && message[0] == 1 }
