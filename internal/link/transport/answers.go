package transport

import (
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// An Answer is the first sign of life on a link for streams, after this node has dialled it, or has sent a probe, a ping
// or a cancellation. Its delay includes all that held it up, on either machine and between them.
type Answer struct {
	From  *topology.Node
	Delay time.Duration
	// IsHandshake says that the delay is that of opening the link, which takes several round trips.
	IsHandshake bool
}

// OnAnswer registers a function that is called with each Answer. It must not block.
func (n *Network) OnAnswer(f func(Answer)) { n.onAnswer.Store(&f) }

// expectAnswer starts the clock, unless it runs already, or the handshake is yet to end.
func (l *link) expectAnswer() {
	if l.askedAt.Load() == 0 && l.connected.Err() != nil {
		l.askedAt.CompareAndSwap(0, max(int64(time.Since(l.began)), 1))
	}
}

// hear counts a sign of life.
func (l *link) hear() {
	if l.heard.Add(1); l.askedAt.Load() == 0 {
		return
	}
	if askedAt := l.askedAt.Swap(0); askedAt != 0 {
		l.report(Answer{From: l.peer, Delay: time.Since(l.began) - time.Duration(askedAt)})
	}
}

func (l *link) report(a Answer) {
	if f := l.network.onAnswer.Load(); f != nil && !l.calls {
		(*f)(a)
	}
}
