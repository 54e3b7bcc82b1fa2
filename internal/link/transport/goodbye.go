package transport

import (
	"context"
	"errors"
	"time"
)

// A call whose link breaks may have been served, and its caller must assume so. A node that closes in good order
// spares it that doubt: it names the last call that it has begun, and begins no more.

// goodbyeTimeout is how long a node that closes waits for its callers to hang up. If it did so itself
// while a request was arriving, the connection would be reset, and the goodbye could be lost.
const goodbyeTimeout = time.Second

var errPeerClosed = errors.New("it has shut down")

// A callTally tells the calls of a link that its listening side may have begun from those that it never will.
type callTally struct {
	// highest is the highest id of any that was begun. The dialling side learns it from the goodbye.
	highest uint64
	final   bool
}

// beginCall reports whether a call may still be served.
func (l *link) beginCall(id uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.begun.final {
		l.begun.highest = max(l.begun.highest, id)
	}
	return !l.begun.final
}

// sayGoodbye asks the dialling side to hang up, and waits for that until ctx ends.
func (l *link) sayGoodbye(ctx context.Context) {
	l.mu.Lock()
	l.begun.final = true
	highest := l.begun.highest
	l.mu.Unlock()
	l.send(kindGoodbye, highest, 0, 0)
	select {
	case <-l.ctx.Done():
	case <-ctx.Done():
	}
}

// hearGoodbye returns the error that ends the link.
func (l *link) hearGoodbye(h header, r *reader) error {
	if err := r.skip(h); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.begun = callTally{highest: h.id, final: true}
	return errPeerClosed
}

// isUnsent reports whether the peer is sure never to serve a call from here.
func (l *link) isUnsent(id uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.connected.Err() == nil || l.begun.final && id > l.begun.highest
}
