package transport

import (
	"errors"
	"maps"
	"slices"
	"time"
)

// blockedWrite is how long a write may hold the payload of a cancelled stream on a link that has no other use.
// With the time that a cancellation takes to pass a frozen server, it must fit into a second.
const blockedWrite = 200 * time.Millisecond

var errBlocked = errors.New("it does not read what is sent to it")

// withdraw drops what is queued for an exchange whose owner is about to give its memory back.
// It reports whether that was the exchange's request, or some of its frames.
func (l *link) withdraw(id uint64) (dropped bool) {
	dropped = l.outbox.withdraw(id)
	if !l.calls && l.outbox.isWritingWithdrawn() {
		time.AfterFunc(blockedWrite, l.breakIfBlocked)
	}
	return dropped
}

// breakIfBlocked frees a payload that is half written, in the only way that there is.
// While the link has a stream that is wanted, the payload stays, and so does its reservation.
func (l *link) breakIfBlocked() {
	l.mu.Lock()
	exchanges := slices.Collect(maps.Values(l.exchanges))
	l.mu.Unlock()
	isWanted := func(e exchange) bool {
		in, isInbound := e.(*Inbound)
		return !isInbound || !in.isClosed()
	}
	if l.outbox.isWritingWithdrawn() && !slices.ContainsFunc(exchanges, isWanted) {
		l.fail(errBlocked)
	}
}
