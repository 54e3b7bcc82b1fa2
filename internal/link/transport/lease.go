package transport

import (
	"errors"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// A link with open exchanges is broken after leaseTicks ticks of silence, which
// frees what a vanished peer left behind. A shorter lease would turn one hiccup
// into a storm of reopened streams. Ticks are counted, not timed, so that a
// node that was itself paused blames nobody. An idle link has no timer.
const (
	leaseTick  = 2 * time.Second
	leaseTicks = 4
)

var (
	errSilent = errors.New("no answer for 8 s")
	errIdle   = errors.New("the link was idle")
)

type lease struct {
	timer  *time.Timer // nil while the link is idle
	heard  uint64
	silent int
}

func (s *lease) stop() {
	if s.timer != nil {
		s.timer.Stop()
	}
}

// Ping pings a node over the link that streams use, and returns a function that
// reports whether it has been heard from since.
func (n *Network) Ping(node *topology.Node) (answered func() bool) {
	l := n.linkTo(node, false)
	heard := l.heard.Load()
	l.send(kindPing, 0, 0, 0)
	return func() bool { return l.heard.Load() != heard }
}

// renewLease starts watching the peer, unless that is under way. It needs l.mu.
func (l *link) renewLease() {
	if l.lease.timer == nil {
		l.lease = lease{timer: time.AfterFunc(leaseTick, l.checkLease), heard: l.heard.Load()}
	}
}

func (l *link) checkLease() {
	l.mu.Lock()
	s := &l.lease
	s.silent++
	if heard := l.heard.Load(); heard != s.heard {
		s.heard, s.silent = heard, 0
	}
	silent, idle := s.silent, len(l.exchanges) == 0
	wide := l.stripes.count > 0
	// A silent peer stays under watch although its exchanges were given up: after
	// a partition, a new connection works long before TCP retries the old one.
	if l.ctx.Err() != nil || idle && silent == 0 {
		s.timer = nil
	} else {
		s.timer.Reset(leaseTick)
	}
	l.mu.Unlock()

	switch {
	case silent >= leaseTicks:
		l.fail(errSilent)
	case idle && wide: // the next stream dials a single connection
		l.fail(errIdle)
	case silent > 0:
		l.send(kindPing, 0, 0, 0)
	}
}
