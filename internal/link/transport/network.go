package transport

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/operator"
	"kestrelgrid.example/sluice/internal/base/priority"
	"kestrelgrid.example/sluice/internal/link/inflight"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Config is what a Network needs.
type Config struct {
	Topology *topology.Holder
	Self     *topology.Node
	Ledger   *flow.Ledger
	// TLS, if set, returns what secures the next connection that this node dials.
	TLS func() *tls.Config
	// Operator, if set, gives the keys that open links without TLS.
	Operator *operator.Token
	// Dial, if set, replaces TCP and HTTP. The other end goes to the peer's Accept.
	Dial func(ctx context.Context, to *topology.Node) (net.Conn, error)
	// Unwatched keeps the streams of silent peers, so that a test can tell what a cancellation frees by itself.
	Unwatched bool
	Log       *slog.Logger
}

// A Network is one node's links to all others, which it dials when first needed.
type Network struct {
	cfg        Config
	limiter    *inflight.Limiter
	foreground priority.Foreground
	onAnswer   atomic.Pointer[func(Answer)]
	favored    atomic.Pointer[func() []*topology.Node]

	mu       sync.Mutex
	closed   bool
	dialled  map[route]*link
	accepted map[string]*link          // by token
	retired  map[*link]struct{}        // dialled, and only finishing their exchanges
	roots    map[string]*topology.Node // those that have dialled, by token
	moved    map[string]string         // addresses that replace the topology's, by name
	methods  map[string]CallHandler
	streams  StreamHandler
	onBreak  func(peer *topology.Node)
}

// Calls have a link of their own, so that a write never queues behind an export.
type route struct {
	peer  string
	calls bool
}

// NewNetwork returns a network with no links.
func NewNetwork(cfg Config) *Network {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	return &Network{
		cfg:      cfg,
		limiter:  inflight.NewLimiter(),
		dialled:  make(map[route]*link),
		accepted: make(map[string]*link),
		retired:  make(map[*link]struct{}),
		roots:    make(map[string]*topology.Node),
		moved:    make(map[string]string),
		methods:  make(map[string]CallHandler),
	}
}

// OnBreak registers a function that is called when a link for calls that this node has dialled breaks,
// also an idle one. That is the first sign of a peer's death. It must not block.
func (n *Network) OnBreak(f func(peer *topology.Node)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.onBreak = f
}

// Address returns where a peer is dialled.
func (n *Network) Address(peer *topology.Node) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return cmp.Or(n.moved[peer.Name], peer.Address)
}

// Move has a peer dialled at another address from now on, and breaks the links to its old one.
func (n *Network) Move(peer *topology.Node, address string) {
	n.mu.Lock()
	n.moved[peer.Name] = address
	links := []*link{n.dialled[route{peer.Name, true}], n.dialled[route{peer.Name, false}]}
	n.mu.Unlock()
	for _, l := range links {
		if l != nil {
			l.fail(errMoved)
		}
	}
}

// linkTo returns the link for a route, which may still be connecting. The user
// of a link for calls gives it back with release.
func (n *Network) linkTo(peer *topology.Node, calls bool) *link {
	return n.linkFor(peer, route{peer.Name, calls}, false)
}

func (n *Network) linkFor(peer *topology.Node, r route, isWrite bool) *link {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.dialled[r]
	if l == nil {
		l = n.connect(peer, r, isWrite)
	}
	if r.calls {
		l.callers++
	}
	return l
}

// connect makes a new link. It needs n.mu.
func (n *Network) connect(peer *topology.Node, r route, isWrite bool) (l *link) {
	l = newLink(n, peer, rand.Text(), func() {
		if n.dialled[r] == l {
			delete(n.dialled, r)
		}
	})
	l.calls = r.calls
	if n.closed {
		l.cancel(errClosed)
		return l
	}
	if err := l.findRoom(isWrite); err != nil {
		l.cancel(err)
		return l
	}
	n.dialled[r] = l
	go l.connect()
	return l
}

var (
	errClosed = fault.New(fault.Unavailable, "the node is shutting down")
	errMoved  = fault.New(fault.Unavailable, "its address has changed")
)

// Close breaks every link, and so fails every exchange. It first tells its callers which calls it will never serve.
func (n *Network) Close() {
	n.mu.Lock()
	n.closed = true
	links := slices.AppendSeq(slices.Collect(maps.Values(n.dialled)), maps.Values(n.accepted))
	links = slices.AppendSeq(links, maps.Keys(n.retired))
	n.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), goodbyeTimeout)
	defer cancel()
	var closing sync.WaitGroup
	for _, l := range links {
		closing.Go(func() {
			if l.called {
				l.sayGoodbye(ctx)
			}
			l.fail(errClosed)
		})
	}
	closing.Wait()
}
