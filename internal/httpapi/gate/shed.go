package gate

import (
	"context"
	"net/http"
	"time"

	"kestrelgrid.example/sluice/internal/base/shed"
)

// errorTime is how long a request that the guard has ended gets to tell its client why.
const errorTime = 500 * time.Millisecond

// awaitGuard fails if the process is too close to its memory cap for a Read or a Write.
func (g *Gate) awaitGuard(ctx context.Context, kind Kind) error {
	if kind == Write {
		return g.cfg.Guard.AdmitWrite(ctx)
	}
	return g.cfg.Guard.AdmitRead(ctx)
}

// serve passes a request to next, and meanwhile lets the guard end it: a Read at any time, and a Brief one if its
// client has stalled. That works whatever the handler does, since the connection is cut if the handler does not return.
func (g *Gate) serve(kind Kind, c *conn, w http.ResponseWriter, r *http.Request, next http.Handler) {
	if kind == Write {
		next.ServeHTTP(w, r)
		return
	}
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	returned := make(chan struct{})
	work := shed.Work{Stalled: c.stalledFor, End: func(err error) {
		cancel(err)
		go func() {
			select {
			case <-returned:
			case <-time.After(errorTime - c.stalledFor()): // a client that does not read cannot be told
				c.cut()
			}
		}()
	}}
	if kind == Read {
		work.Bytes = func() int64 { return g.connBytes }
	}
	defer g.cfg.Guard.Register(work)()
	defer close(returned)
	next.ServeHTTP(w, r.WithContext(ctx))
}

// stalledFor returns how long the present write has been waiting for the client.
func (c *conn) stalledFor() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.writingSince.IsZero() {
		return 0
	}
	return time.Since(c.writingSince)
}

// cut fails the connection's reads and writes, even those that are blocked.
func (c *conn) cut() {
	c.isMute.Store(true)
	_ = c.SetWriteDeadline(time.Now()) // both fail only on a connection that is closed already
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dropped = true
	_ = c.applyDeadline()
}
