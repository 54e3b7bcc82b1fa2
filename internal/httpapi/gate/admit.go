package gate

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/socket"
	"kestrelgrid.example/sluice/internal/base/timing"
)

// A Kind is a kind of request, as far as its connection is concerned.
type Kind int

const (
	// Brief requests, such as probes, keep the slot that they came by.
	Brief Kind = iota
	// Read requests may last for hours.
	Read
	// Write requests have slots that readers can't fill.
	Write
	// Link requests take their connection out of the gate.
	Link
)

// A request may keep its slot while requests for data hold fewer than so many sixteenths of all slots.
const (
	readShare = 10
	// The slots from readShare to smallReadShare are for readers that find the Readers pool full. The engine runs
	// their query only if it is interactive, so they are soon done, and may have that many whatever writers hold.
	smallReadShare = 11
	writeShare     = 13
)

// SmallReadTime stops a client that never reads its small result from keeping such a slot, or memory for small queries.
const SmallReadTime = 10 * time.Second

// A writer without room waits in its slot, since a herd of senders passes in a moment. Its time in the
// backlog counts, so the probes that are behind writers there wait no longer than this either.
const writerWait, writerPoll = 2 * time.Second, 10 * time.Millisecond

// Enter serves r with next, if there is memory for its connection and headers.
// Otherwise it returns fault.MemoryBudget, which the caller is to send.
func (g *Gate) Enter(kind Kind, w http.ResponseWriter, r *http.Request, next http.Handler) error {
	c := r.Context().Value(connKey{}).(*conn)
	if kind == Link {
		next.ServeHTTP(linkWriter{w}, r)
		return nil
	}
	if kind != Write {
		c.capBuffers()
	}
	if kind == Brief {
		if !g.staysOpen(kind, c) {
			c.answerLast(kind, w)
		}
		_ = c.SetWriteDeadline(time.Now().Add(briefTimeout))
		g.serve(kind, c, w, r, next)
		return nil
	}
	if err := g.awaitGuard(r.Context(), kind); err != nil {
		c.answerLast(kind, w)
		return err
	}

	if kind == Write {
		defer g.writers.Add(-1)
		if g.writers.Add(1) > int64(cap(g.turnstile)) {
			g.turnstile.pass()
		}
	}
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	r = r.WithContext(g.cfg.Ledger.Arrive(r.Context(), host))
	leave, err := g.admit(kind, c, headCost(r))
	if kind == Write {
		for err != nil && c.waited() < writerWait && timing.Sleep(r.Context(), writerPoll) {
			leave, err = g.admit(kind, c, headCost(r))
		}
	}
	if err != nil && kind == Read && headCost(r) <= slotHeadCost && g.occupyForSmallRead() {
		g.cfg.Ledger.TicketOf(r.Context()).InteractiveOnly = true
		ctx, cancel := context.WithTimeoutCause(r.Context(), SmallReadTime,
			fault.New(fault.MemoryBudget, "the server is full, and gives a small query %v to be read; retry later",
				SmallReadTime))
		defer cancel()
		leave, err, r = g.vacateSmallRead, nil, r.WithContext(ctx)
	}
	if err != nil {
		c.answerLast(kind, w)
		return err
	}
	defer leave()
	c.isAdmitted.Store(true)
	g.cfg.Displace(kernelBytes)
	defer g.cfg.Displace(-kernelBytes)
	if !g.staysOpen(kind, c) {
		c.answerLast(kind, w)
	}
	c.releaseLargeHead()
	if kind == Write && (r.ContentLength < 0 || r.ContentLength > socketBytes) {
		// A capped buffer would hold a distant writer to a few MB/s. While memory is
		// plentiful, the kernel may take as much as the whole body. A write that queues
		// cannot give that back, so it must be a small part.
		body := g.cfg.Ledger.Empty(flow.Elastic)
		defer body.Release()
		if r.ContentLength < 0 || r.ContentLength > g.cfg.Ledger.Free(flow.Elastic)/4 ||
			body.Resize(r.ContentLength) != nil {
			c.capBuffers()
		}
	}
	g.serve(kind, c, w, r, next)
	if w.Header().Get("Retry-After") != "" { // whichever step or tier refused it
		g.cfg.Ledger.TicketOf(r.Context()).KeepPlace()
	}
	Discard(w, r)
	return nil
}

// admit finds memory for a request's connection: its slot, or else the ledger.
func (g *Gate) admit(kind Kind, c *conn, head int64) (leave func(), err error) {
	share := readShare
	if kind == Write {
		share = writeShare
	}
	switch {
	case head > slotHeadCost:
	case kind == Write && g.rent(c):
		return func() {}, nil
	case g.occupy(share):
		return g.vacate, nil
	}
	return g.overflowInto(kind, c, g.connBytes+head)
}

// overflowInto pays for a connection from the ledger, and frees its slot.
func (g *Gate) overflowInto(kind Kind, c *conn, bytes int64) (leave func(), err error) {
	pool := flow.Readers
	if kind == Write {
		pool = flow.Connections
	}
	memory, err := g.cfg.Ledger.Reserve(pool, bytes)
	if err != nil {
		return nil, err
	}
	g.overflow.Add(1)
	c.releaseSlot()
	return func() {
		memory.Release()
		g.overflow.Add(-1)
	}, nil
}

// crowded reports whether clients wait for a slot or for memory, or had to go beyond the slots.
func (g *Gate) crowded() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.waiters > 0 || g.overflow.Load() > 0 || g.cfg.Ledger.IsCrowded()
}

func (g *Gate) occupy(share int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.serving >= g.Slots()*share/16 {
		return false
	}
	g.serving++
	return true
}

func (g *Gate) vacate() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.serving--
}

func (g *Gate) occupyForSmallRead() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.smallReads >= g.Slots()*smallReadShare/16-g.Slots()*readShare/16 {
		return false
	}
	g.smallReads++
	g.serving++
	return true
}

func (g *Gate) vacateSmallRead() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.smallReads--
	g.serving--
}

// slotHeadCost is the headCost that a slot covers.
const slotHeadCost = 3 * smallHead

// headCost estimates what r's line and headers hold once they are parsed.
func headCost(r *http.Request) int64 {
	const perHeader = 100
	cost := 3 * len(r.RequestURI) // as sent, unescaped, and decoded by the handler
	cost += perHeader * strings.Count(r.URL.RawQuery, "&")
	for name, values := range r.Header {
		for _, value := range values {
			cost += perHeader + len(name) + len(value)
		}
	}
	return int64(cost)
}

// A linkWriter hands a link the bare socket, on which vectored writes work.
type linkWriter struct{ http.ResponseWriter }

func (w linkWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	hijacked, buffered, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if c, ok := hijacked.(*conn); ok {
		hijacked = c.TCPConn
	} else if below := socket.BatchingBelow(hijacked); below != nil {
		below.Conn = unwrap(hijacked).TCPConn
	}
	return hijacked, buffered, err
}
