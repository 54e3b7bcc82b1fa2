package transport

import (
	"context"
	"errors"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// A link with open exchanges is broken after keepaliveTicks ticks of silence, which
// frees what a vanished peer left behind. A shorter keepalive would turn one hiccup
// into a storm of reopened streams. Ticks are counted, not timed, so that a
// node that was itself paused blames nobody. An idle link has no timer.
const (
	keepaliveTick  = 2 * time.Second
	keepaliveTicks = 4
)

var (
	errSilent = errors.New("no answer for 8 s")
	errIdle   = errors.New("the link was idle")
)

type keepalive struct {
	timer  *time.Timer // nil while the link is idle
	heard  uint64
	silent int
}

func (s *keepalive) stop() {
	if s.timer != nil {
		s.timer.Stop()
	}
}

// Ping pings a node over the link that streams use, and returns a function that
// reports whether it has been heard from since.
func (n *Network) Ping(node *topology.Node) (answered func() bool) {
	return n.linkTo(node, false).ping()
}

// Reaches pings a node in the same way, and reports whether it answers before ctx ends.
func (n *Network) Reaches(ctx context.Context, node *topology.Node) bool {
	l := n.linkTo(node, false)
	answered, look := l.ping(), time.Tick(5*time.Millisecond)
	for !answered() {
		select {
		case <-look:
		case <-l.ctx.Done():
			return false
		case <-ctx.Done():
			return answered()
		}
	}
	return true
}

func (l *link) ping() (answered func() bool) {
	heard := l.heard.Load()
	l.expectAnswer()
	l.send(kindPing, 0, 0, 0)
	return func() bool { return l.heard.Load() != heard }
}

// startKeepalive starts watching the peer, unless that is under way. It needs l.mu.
func (l *link) startKeepalive() {
	if l.keepalive.timer == nil {
		l.keepalive = keepalive{timer: time.AfterFunc(keepaliveTick, l.checkKeepalive), heard: l.heard.Load()}
	}
}

func (l *link) checkKeepalive() {
	l.mu.Lock()
	s := &l.keepalive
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
		s.timer.Reset(keepaliveTick)
	}
	l.mu.Unlock()

	switch {
	case silent >= keepaliveTicks:
		l.fail(errSilent)
	case idle && wide: // the next stream dials a single connection
		l.fail(errIdle)
	case silent > 0:
		l.send(kindPing, 0, 0, 0)
	}
}
