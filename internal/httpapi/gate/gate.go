package gate

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/shed"
	"kestrelgrid.example/sluice/internal/base/socket"
)

// MaxHeaderBytes limits a request's line and headers. It fits a 30 KiB label set
// of which every byte is escaped.
const MaxHeaderBytes = 128 << 10

// How long a client may take. Reading a result has no limit here: it may take hours.
const (
	headerTimeout  = 10 * time.Second
	requestTimeout = time.Minute
	idleTimeout    = 6 * time.Minute // beyond Prometheus's 5, so that it is the one to hang up
	briefTimeout   = 5 * time.Minute // to answer a Brief request, which may be a CPU profile
	// patience replaces these while others wait for a slot.
	patience = 5 * time.Second
)

// What a connection costs.
const (
	// socketBytes is each of the kernel's two buffers. Only one fills at a time.
	socketBytes = 128 << 10
	// kernelBytes adds the socket itself, and what the kernel spends on each segment.
	kernelBytes = socketBytes + 40<<10
	// plainBytes adds two goroutines, net/http's buffers and a small head.
	plainBytes = kernelBytes + 40<<10
	tlsBytes   = plainBytes + 48<<10
	// smallHead is the most of a request's line and headers that a slot covers.
	smallHead = 8 << 10
	// largeHeadBytes is what parsing MaxHeaderBytes of one-letter headers takes.
	largeHeadBytes = 2 << 20
)

// Config describes a Gate.
type Config struct {
	// Bytes is the memory set aside for connections, the kernel's included.
	Bytes  int64
	Ledger *flow.Ledger
	// Guard may be nil.
	Guard *shed.Guard
	// TLS is nil for plain HTTP.
	TLS *tls.Config
	// Displace, if set, is told of each change in what the kernel may hold for
	// requests for data. The heap must shrink by as much.
	Displace func(bytes int64)
}

// A Gate is a listener that hands out only as many connections as fit its memory.
type Gate struct {
	net.Listener
	cfg        Config
	connBytes  int64
	slots      chan struct{}
	largeHeads chan struct{} // held while reading and parsing a head beyond smallHead
	fastQueues chan struct{} // held by a socket with a large send queue
	closed     context.Context
	close      context.CancelFunc
	siege      siege
	turnstile  turnstile
	answers    heldAnswers
	waiting    waitingRoom
	writers    atomic.Int64 // requests of the kind Write
	overflow   atomic.Int64 // connections that the ledger pays for
	unfinished sync.Map     // the *conn whose response in HTTP/1.0 is under way

	mu         sync.Mutex
	serving    int                // slots that requests for data hold
	smallReads int                // those of them that small queries hold on a full server
	waiters    int                // for a slot or a large head
	relaxed    map[*conn]struct{} // connections that owe a request, and are not hurried yet
}

// New returns a gate in front of a TCP listener.
func New(listener net.Listener, cfg Config) *Gate {
	g := &Gate{Listener: listener, cfg: cfg, connBytes: plainBytes, relaxed: map[*conn]struct{}{}}
	if cfg.Displace == nil {
		g.cfg.Displace = func(int64) {}
	}
	if cfg.TLS != nil {
		g.connBytes = tlsBytes
	}
	g.slots = make(chan struct{}, max(8, cfg.Bytes*7/8/g.connBytes))
	g.largeHeads = make(chan struct{}, max(1, cfg.Bytes/16/largeHeadBytes))
	g.fastQueues = make(chan struct{}, max(1, cfg.Bytes/16/(fastQueueBytes+socket.BatchBytes)))
	g.siege.checks, g.siege.newcomers = time.NewTicker(siegePatience/2), map[*conn]time.Time{}
	g.answers.gate, g.turnstile = g, newTurnstile()
	g.waiting = waitingRoom{listener: listener, ledger: cfg.Ledger, isSecure: cfg.TLS != nil, queues: map[opening]*waitingQueue{}}
	g.closed, g.close = context.WithCancel(context.Background())
	return g
}

// Server returns the HTTP server that is to serve g. Its handler must pass each
// request to Enter.
func (g *Gate) Server(handler http.Handler) *http.Server {
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			c := r.Context().Value(connKey{}).(*conn)
			defer c.endRequest()
			defer c.muteIfUnfinished()
			finished := c.guardAgainstCut(w, r)
			handler.ServeHTTP(w, c.watchBody(r))
			finished() // not deferred, since a handler cuts its response with a panic
		}),
		MaxHeaderBytes:    MaxHeaderBytes,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       requestTimeout,
		IdleTimeout:       idleTimeout,
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, unwrap(c))
		},
		ConnState: func(c net.Conn, state http.ConnState) { unwrap(c).enter(state) },
	}
}

type connKey struct{}

func unwrap(c net.Conn) *conn {
	if below := socket.BatchingBelow(c); below != nil {
		c = below.Conn
	}
	return c.(*conn)
}

// Accept returns the next connection, once there is a slot for it.
func (g *Gate) Accept() (net.Conn, error) {
	var tcp *net.TCPConn
	if g.waiting.isEmpty() {
		accepted, err := g.Listener.Accept()
		if err != nil {
			return nil, err
		}
		tcp = accepted.(*net.TCPConn)
	}
	if !g.acquire(g.slots, g.siege.checks.C) {
		if tcp != nil {
			_ = tcp.Close()
		}
		return nil, net.ErrClosed
	}
	if g.waiting.fill(g.Slots() - g.Open()); tcp == nil {
		tcp = g.waiting.next()
	}
	if tcp == nil { // the gate has closed meanwhile
		<-g.slots
		return nil, net.ErrClosed
	}
	c := newConn(g, tcp)
	g.siege.admit(c)
	g.answers.noteArrival()
	if g.cfg.TLS != nil {
		c.batching = &socket.Batching{Conn: c}
		return tls.Server(c.batching, g.cfg.TLS), nil
	}
	return c, nil
}

// Close stops accepting. Open connections stay.
func (g *Gate) Close() error {
	g.close()
	g.answers.sendDue()
	defer g.waiting.close()
	return g.Listener.Close()
}

// Open returns the number of slots in use.
func (g *Gate) Open() int { return len(g.slots) }

// Slots returns the number of slots.
func (g *Gate) Slots() int { return cap(g.slots) }

// acquire takes a place in a semaphore. If it has to wait, it first shortens the deadlines
// of the connections that hold a slot without having sent a request. It fails only when the gate is closed.
// At each of the checks, which may be nil, it looks for a siege.
func (g *Gate) acquire(semaphore chan<- struct{}, checks <-chan time.Time) bool {
	select {
	case semaphore <- struct{}{}:
		return true
	default:
	}
	g.mu.Lock()
	g.waiters++
	for c := range g.relaxed {
		c.hurry()
	}
	clear(g.relaxed)
	g.mu.Unlock()
	defer func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.waiters--
	}()
	for {
		select {
		case semaphore <- struct{}{}:
			return true
		case <-checks:
			g.siege.check(g.Slots())
		case <-g.closed.Done():
			return false
		}
	}
}

// watch notes whether c owes a request.
func (g *Gate) watch(c *conn, owes bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case !owes:
		delete(g.relaxed, c)
	case g.waiters > 0:
		c.hurry()
	default:
		g.relaxed[c] = struct{}{}
	}
}
