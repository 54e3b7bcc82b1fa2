package flow

import (
	"context"
	"errors"
	"slices"
	"time"
)

const (
	// A waiting client holds a connection, so each class queues only one for every bytesPerWaiter of the ledger.
	bytesPerWaiter = 1 << 20
	minQueueLength = 8
	// absence is how long the head of a queue is waited for after its refusal. It outlasts Retry-After.
	absence = 3 * time.Second
	// headroom is the percentage of the ledger that queued requests leave to those that cannot wait.
	headroom = 8
)

// A waiter is a claim in one of the ledger's queues.
type waiter struct {
	class  Class
	bytes  int64
	held   int64 // of class, by the claim's request while it waits
	next   int64 // of Work, which the request will queue for while it holds bytes
	ticket *Ticket

	decided  chan struct{} // closed when the waiter is admitted, or pushed out of a full queue
	admitted bool
	// absent marks the head of a queue whose client has been told to retry. It still holds the queue
	// up, or small claims would take what had been freed for a large one each time that it was away.
	absent bool
}

// needs returns what w's request has yet to get before it can run.
func (w *waiter) needs() int64 { return w.bytes + w.next }

// Await reserves bytes after all claims of their class that arrived earlier. It fails with
// fault.MemoryBudget when ctx ends, or when the queue is full of earlier clients. To rule
// out deadlock, the caller must bound the wait or hold no other reservation.
func (l *Ledger) Await(ctx context.Context, class Class, bytes int64) (*Reservation, error) {
	return l.AwaitMore(ctx, class, 0, bytes)
}

// AwaitMore is Await for a request that holds some of class already, and keeps it while it waits.
func (l *Ledger) AwaitMore(ctx context.Context, class Class, held, bytes int64) (*Reservation, error) {
	return l.await(ctx, &waiter{class: class, bytes: bytes, held: held})
}

func (l *Ledger) await(ctx context.Context, w *waiter) (*Reservation, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	class, bytes, ticket := w.class, w.bytes, l.TicketOf(ctx)
	if bytes > l.limits[class] || class == Pinned && ticket.InteractiveOnly {
		return nil, l.refusal(class, bytes)
	}
	l.enqueue(w, ticket)
	if !w.admitted {
		l.shed(class)
		l.mu.Unlock()
		select {
		case <-w.decided:
		case <-ctx.Done():
		}
		l.mu.Lock()
	}
	if w.admitted {
		return &Reservation{ledger: l, class: class, bytes: bytes}, nil
	}

	willRetry := !errors.Is(ctx.Err(), context.Canceled) && ticket.KeepPlace()
	w.absent = willRetry && l.head(class) == w
	if w.absent {
		time.AfterFunc(absence, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.withdraw(w)
		})
	} else {
		l.withdraw(w)
	}
	return nil, l.refusal(class, w.needs())
}

// Take is Reserve for a claim that is small and fits, and otherwise Await.
func (l *Ledger) Take(ctx context.Context, class Class, bytes int64) (*Reservation, error) {
	return l.take(ctx, class, 0, bytes)
}

func (l *Ledger) take(ctx context.Context, class Class, held, bytes int64) (*Reservation, error) {
	if l.isSmall(class, bytes) {
		if r, err := l.Reserve(class, bytes); err == nil {
			return r, nil
		}
	}
	return l.AwaitMore(ctx, class, held, bytes)
}

func (l *Ledger) isSmall(class Class, bytes int64) bool { return bytes <= l.limits[class]/50 }

// TakeMore is Take of Work, for a request that holds some already. It refuses at once, and for good,
// a claim that could not fit beside that. Such a one would wait for itself, and hold up the queue.
func (l *Ledger) TakeMore(ctx context.Context, held, bytes int64) (*Reservation, error) {
	needed := held + bytes
	if held > 0 && !l.isSmall(Work, bytes) {
		needed += l.percent(headroom)
	}
	if needed > l.limits[Work] {
		l.mu.Lock()
		defer l.mu.Unlock()
		return nil, l.refusal(Work, needed)
	}
	return l.take(ctx, Work, held, bytes)
}

// TryAwait reserves bytes if they are free and nobody waits for their class.
func (l *Ledger) TryAwait(ctx context.Context, class Class, bytes int64) (r *Reservation, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.TicketOf(ctx).InteractiveOnly || l.head(class) != nil || !l.fits(&waiter{class: class, bytes: bytes}, 0) {
		return nil, false
	}
	l.used[class] += bytes
	return &Reservation{ledger: l, class: class, bytes: bytes}, true
}

// enqueue puts a claim in its place, and admits it if it can.
func (l *Ledger) enqueue(w *waiter, ticket *Ticket) {
	w.ticket, w.decided = ticket, make(chan struct{})
	l.noteClaim(w)
	at := len(l.waiting)
	for at > 0 && l.waiting[at-1].ticket.arrival >= ticket.arrival {
		at--
	}
	l.waiting = slices.Insert(l.waiting, at, w)
	l.waiting = slices.DeleteFunc(l.waiting, func(other *waiter) bool {
		return other.absent && other.ticket.arrival == ticket.arrival && other.class == w.class
	})
	l.admit()
}

func (l *Ledger) withdraw(w *waiter) {
	if i := slices.Index(l.waiting, w); i >= 0 {
		l.waiting = slices.Delete(l.waiting, i, i+1)
		l.admit()
	}
}

func (l *Ledger) head(class Class) *waiter {
	if i := slices.IndexFunc(l.waiting, func(w *waiter) bool { return w.class == class }); i >= 0 {
		return l.waiting[i]
	}
	return nil
}

// shed refuses the latest client of a queue that is too long. A node's own work always has a place,
// and so has a patient client.
func (l *Ledger) shed(class Class) {
	var clients int64
	for _, w := range l.waiting {
		if w.class == class && w.ticket.places != nil && !w.ticket.Patient && !w.absent {
			clients++
		}
		if clients > l.queueLength {
			l.withdraw(w)
			close(w.decided)
			return
		}
	}
}

// admit serves the waiters in order of arrival. The first of a class that does not fit holds up
// the rest of that class, and the bytes that it wants are kept from later claims of other classes.
//
// Say a ledger of 1,000 bytes has 400 Pinned. A Background claim of 650 arrives and waits,
// since only 600 are unused. Elastic memory now stops growing, as all that is unused is wanted.
// A Work claim of 100 still passes, because it lies within that class's assured share, but a
// further Pinned claim waits. Once 50 more are unused, the Background claim is admitted.
func (l *Ledger) admit() {
	l.wanted = [classes]int64{}
	// The head of the Work queue goes before earlier Background claims, as long as some Background work runs.
	urgent := l.head(Work)
	if urgent != nil && l.used[Background] > 0 && urgent.bytes <= l.assured(Work) {
		l.wanted[Work] = urgent.bytes
	}
	held, parked := l.used, l.parked()
	var owed int64 // to the largest claim that has been passed
	var blocked [classes]bool
	l.waiting = slices.DeleteFunc(l.waiting, func(w *waiter) bool {
		if w == urgent {
			l.wanted[Work] = 0
		}
		if blocked[w.class] {
			return false
		}
		if !l.fits(w, parked[w.class]) || w.next > 0 && !l.canPark(w.bytes, max(w.next, owed)) {
			if w.needs() <= l.limits[w.class]-l.used[w.class] {
				l.wanted[w.class] = max(l.wanted[w.class], w.needs())
			}
			owed = max(owed, l.owed(w))
			// If nothing of its class runs, or streams leave too little Work for it, the claim waits for other
			// classes, perhaps for an export of hours. Smaller claims may pass it, since stopping them would not help it.
			blocked[w.class] = held[w.class] > parked[w.class] && (w.class != Work || l.owed(w) > 0)
			return false
		}
		if !w.absent {
			if w.next > 0 {
				l.bodies = append(l.bodies, w)
			}
			l.used[w.class] += w.bytes
			w.admitted = true
			close(w.decided)
		}
		return true
	})
	switch was, is := l.IsCrowded(), len(l.waiting) > 0; {
	case is && !was:
		close(l.crowded.Load().(chan struct{}))
	case was && !is:
		l.crowded.Store(make(chan struct{}))
	}
}

// fits reports whether w can be admitted, if waiters and connections hold parked bytes of its class.
func (l *Ledger) fits(w *waiter, parked int64) bool {
	free := min(l.free(w.class), l.unclaimed(w.class))
	switch {
	case l.used[w.class] <= parked: // its class will free nothing, and headroom must not keep a claim out for ever
	case w.class == Work:
		free -= l.percent(headroom)
	case w.class == Background:
		free = min(free, l.unused()-l.percent(headroom))
	}
	return w.bytes <= free
}

// Crowded returns a channel that is closed as soon as a claim waits in any queue.
func (l *Ledger) Crowded() <-chan struct{} { return l.crowded.Load().(chan struct{}) }

// IsCrowded reports whether a claim waits. It takes no lock.
func (l *Ledger) IsCrowded() bool { return IsClosed(l.Crowded()) }

// A Quota limits one use of memory that the ledger does not tell apart, or does not
// hold at all. It queues its clients as the ledger does, and reserves nothing there.
type Quota struct{ ledger *Ledger }

// NewQuota returns a quota for l's clients. Its refusals advise to raise owner's memory.
func (l *Ledger) NewQuota(bytes int64, owner string) Quota {
	q := NewLedger(1 << 50) // so large that only the limit of its one class binds
	q.limits[Background], q.queueLength, q.owner = bytes, l.queueLength, owner
	return Quota{q}
}

// Limit returns the quota's size.
func (q Quota) Limit() int64 { return q.ledger.Limit(Background) }

// Await is like Ledger.Await. A claim for more than the whole quota gets all of it.
func (q Quota) Await(ctx context.Context, bytes int64) (*Reservation, error) {
	return q.ledger.Await(ctx, Background, min(bytes, q.Limit()))
}
