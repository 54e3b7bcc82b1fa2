package flow

import (
	"context"
	"errors"
	"slices"
	"time"
)

const (
	// A waiting query holds a connection, so only one may wait for every bytesPerWaiter of the ledger.
	bytesPerWaiter = 1 << 20
	minQueueLength = 8
	// absence is how long the head of a queue is waited for after its refusal. It outlasts Retry-After.
	absence = 3 * time.Second
)

// A memoryClaim is a request's wish for memory, in its pool's queue.
type memoryClaim struct {
	pool    Pool
	bytes   int64
	arrival int64

	decided    chan struct{} // closed when the claim is admitted, or pushed out of a full queue
	isAdmitted bool
	// isAbsent marks the head of a queue whose client has been told to retry. Its bytes are kept from
	// later claims, or small ones would take what had been freed for a large one each time that it was away.
	isAbsent bool
}

// Await reserves bytes after all of the pool's claims that arrived earlier. It fails with
// fault.MemoryBudget when ctx ends, or when the queue is full of earlier queries.
func (l *Ledger) Await(ctx context.Context, pool Pool, bytes int64) (*Reservation, error) {
	ticket := l.TicketOf(ctx)
	return l.claim(ticket, pool, bytes, func(decided <-chan struct{}) (willRetry bool) {
		select {
		case <-decided:
			return false
		case <-ctx.Done():
			return !errors.Is(ctx.Err(), context.Canceled) && ticket.KeepPlace()
		}
	})
}

// Try is Await for a caller that cannot wait.
func (l *Ledger) Try(ctx context.Context, pool Pool, bytes int64) (*Reservation, error) {
	ticket := l.TicketOf(ctx)
	return l.claim(ticket, pool, bytes, func(<-chan struct{}) bool { return ticket.Place() != 0 })
}

// claim queues for bytes. If they are not granted at once, it calls wait without the lock.
func (l *Ledger) claim(ticket *Ticket, pool Pool, bytes int64, wait func(<-chan struct{}) (willRetry bool)) (*Reservation, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if bytes > l.pools[pool].limit || pool == Large && ticket.InteractiveOnly {
		return nil, l.refusal(pool, bytes)
	}
	p, memory := &l.pools[pool], &Reservation{ledger: l, pool: pool, bytes: bytes}
	if len(p.queue) == 0 && bytes <= l.room(pool) {
		l.add(pool, bytes)
		return memory, nil
	}
	c := &memoryClaim{pool: pool, bytes: bytes, arrival: ticket.arrival, decided: make(chan struct{})}
	l.enqueue(c)
	l.mu.Unlock()
	willRetry := wait(c.decided)
	l.mu.Lock()
	if c.isAdmitted {
		return memory, nil
	}
	if c.isAbsent = willRetry && len(p.queue) > 0 && p.queue[0] == c; c.isAbsent {
		time.AfterFunc(absence, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.withdraw(c)
		})
	} else {
		l.withdraw(c)
	}
	return nil, l.refusal(pool, bytes)
}

// enqueue puts a claim in its place, and admits it if it can.
func (l *Ledger) enqueue(c *memoryClaim) {
	p := &l.pools[c.pool]
	at := len(p.queue)
	for at > 0 && p.queue[at-1].arrival >= c.arrival {
		at--
	}
	if at < len(p.queue) && p.queue[at].isAbsent && p.queue[at].arrival == c.arrival {
		p.queue[at] = c
	} else {
		p.queue = slices.Insert(p.queue, at, c)
	}
	l.admit()
	if c.pool == Large && len(p.queue) > l.queueLength {
		last := p.queue[l.queueLength]
		l.withdraw(last)
		close(last.decided)
	}
}

func (l *Ledger) withdraw(c *memoryClaim) {
	p := &l.pools[c.pool]
	if i := slices.Index(p.queue, c); i >= 0 {
		p.queue = slices.Delete(p.queue, i, i+1)
		l.admit()
	}
}

// admit serves the queues as far as it can.
func (l *Ledger) admit() {
	isCrowded := false
	for hasChanged := true; hasChanged; { // a pool that is served may stop others from giving way
		hasChanged, isCrowded = false, false
		for pool := range pools {
			hasChanged = l.serve(pool) || hasChanged
			isCrowded = isCrowded || l.pools[pool].isBlocked
		}
	}
	switch was := l.IsCrowded(); {
	case isCrowded && !was:
		close(l.crowded.Load().(chan struct{}))
	case was && !isCrowded:
		l.crowded.Store(make(chan struct{}))
	}
}

// serve admits a pool's claims in order, up to the first that does not fit.
func (l *Ledger) serve(pool Pool) (hasChanged bool) {
	p := &l.pools[pool]
	next, kept := 0, int64(0)
	for next < len(p.queue) && kept+p.queue[next].bytes <= l.room(pool) {
		c := p.queue[next]
		if c.isAbsent {
			next, kept = next+1, kept+c.bytes
			continue
		}
		p.queue = slices.Delete(p.queue, next, next+1)
		l.add(pool, c.bytes)
		c.isAdmitted, hasChanged = true, true
		close(c.decided)
	}
	wasBlocked := p.isBlocked
	p.isBlocked = next < len(p.queue)
	return hasChanged || wasBlocked && !p.isBlocked
}

// room returns what a pool's queue may take. Of the pools that wait for common bytes, the emptiest goes first.
// Large has no others, so it gives way only once it holds half of them.
func (l *Ledger) room(pool Pool) int64 {
	p := &l.pools[pool]
	if pool != Large || p.used > p.limit/2 {
		for i := range l.pools {
			if other := &l.pools[i]; other.isBlocked && other.fullness() < p.fullness() {
				return p.own - p.used
			}
		}
	}
	return l.free(pool)
}

// Crowded returns a channel that is closed as soon as a claim waits in any queue.
func (l *Ledger) Crowded() <-chan struct{} { return l.crowded.Load().(chan struct{}) }

// IsCrowded reports whether a claim waits. It takes no lock.
func (l *Ledger) IsCrowded() bool { return IsClosed(l.Crowded()) }

// NewQuota returns a ledger of something that l's clients use on other nodes, such as owner's memory. It has only Large.
func (l *Ledger) NewQuota(size int64, owner string) *Ledger {
	q := newLedger(size, [pools]share{Large: {limit: 100}})
	q.queueLength, q.owner = l.queueLength, owner
	return q
}
