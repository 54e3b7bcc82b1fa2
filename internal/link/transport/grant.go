package transport

import (
	"context"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/inflight"
)

// The range of delays for which a small grant is held back.
const (
	minLeeway = 5 * time.Millisecond
	maxLeeway = 100 * time.Millisecond
)

// Grant sends credit, which for large frames waits in the node's inflight.Limiter first.
func (in *Inbound) Grant(g flow.Grant) {
	limited := in.limited.Load()
	if g.Frame < inflight.LargeFrame && (limited == nil || !limited.Holds()) {
		in.sendGrant(g, in.hasBegun() && in.link.network.limiter.WantsNews())
		return
	}
	if limited == nil {
		limited = in.link.network.limiter.NewStream(in.link.peer.Host(), in.sendGrant)
		in.limited.Store(limited)
	}
	if in.link.connected.Err() != nil {
		limited.Grant(g)
	} else { // or the bound would be spent on handshakes, and on nodes that are gone
		context.AfterFunc(in.link.connected, func() { limited.Grant(g) })
	}
}

// hasBegun is false for a stream that may need only its first grant, as a small query's does.
func (in *Inbound) hasBegun() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.next > 0 && in.outcome == nil
}

// sendGrant sends credit now. But slow streams on one link send theirs together,
// so that the peer wakes once for them all, and answers with one write.
func (in *Inbound) sendGrant(g flow.Grant, probe bool) {
	mayWait := g.Leeway >= minLeeway && in.link.isShared()
	in.mu.Lock()
	defer in.mu.Unlock()
	in.credit += g.Bytes
	m := message{header: grantHeader(kindCredit, in.id, g)}
	switch {
	case in.outcome != nil:
		return
	case !in.opened:
		m.kind, m.payload = kindOpen, in.request
		in.request, in.opened, in.probedAt = nil, true, time.Time{}
		in.link.outbox.put(m)
	case mayWait:
		in.link.outbox.putWithin(m, min(g.Leeway, maxLeeway))
	default:
		in.link.outbox.put(m)
	}
	if probe && in.probe() {
		in.sampling = true
	}
}

// Await says that a merge waits for the stream's next frame, so its credit must not wait behind that of others.
func (in *Inbound) Await() {
	if limited := in.limited.Load(); limited != nil {
		limited.Need()
	}
}

func (in *Inbound) leaveLimiter() {
	if limited := in.limited.Load(); limited != nil {
		limited.Close()
	}
}
