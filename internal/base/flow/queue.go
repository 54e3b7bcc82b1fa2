package flow

import (
	"context"
	"errors"
	"slices"
	"time"
)

const (
	// Each class queues one client for every bytesPerPlace of the ledger. A client
	// that waits holds a connection, and too many would leave no room to serve any.
	bytesPerPlace = 1 << 20
	minPlaces     = 8
	// absence is how long the first in a queue is waited for after its refusal. It
	// outlasts Retry-After.
	absence = 3 * time.Second
	// headroom is the percentage of the ledger that queued requests leave to those that cannot wait.
	headroom = 8
)

// A waiter is a claim in the ledger's queue, which is sorted by arrival.
type waiter struct {
	class   Class
	bytes   int64
	arrival uint64
	ticket  *ticket // nil for a node's own work

	// decided is closed when the waiter leaves the queue, admitted or not.
	decided  chan struct{}
	admitted bool
	// absent marks the first of a class, whose client has been told to come again.
	// Without it, a large claim would lose all that had been freed for it.
	absent bool
}

// Await reserves bytes after all claims of their class that arrived earlier. It
// fails with fault.MemoryBudget when ctx ends, or when the queue is full of earlier
// clients. To rule out deadlock, the caller must bound the wait or hold no other reservation.
func (l *Ledger) Await(ctx context.Context, class Class, bytes int64) (*Reservation, error) {
	if bytes > l.Limit(class) {
		return l.Reserve(class, bytes)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	w := l.enqueue(ctx, class, bytes)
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
		return &Reservation{l, class, bytes}, nil
	}

	comesAgain := w.ticket != nil && w.ticket.identified && !errors.Is(ctx.Err(), context.Canceled)
	if comesAgain {
		l.refused.remember(w.ticket)
	}
	if w.absent = comesAgain && l.first(class) == w; w.absent {
		time.AfterFunc(absence, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.withdraw(w)
		})
	} else {
		l.withdraw(w)
	}
	return nil, l.refusal(class, bytes)
}

// TryAwait is Await if that needs no wait. Unlike Reserve, it passes nobody.
func (l *Ledger) TryAwait(ctx context.Context, class Class, bytes int64) (r *Reservation, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if w := l.enqueue(ctx, class, bytes); !w.admitted {
		l.withdraw(w)
		return nil, false
	}
	return &Reservation{l, class, bytes}, true
}

// enqueue puts a claim in its place, and admits it if it can.
func (l *Ledger) enqueue(ctx context.Context, class Class, bytes int64) *waiter {
	w := &waiter{class: class, bytes: bytes, ticket: ticketOf(ctx), decided: make(chan struct{})}
	if w.ticket != nil {
		w.arrival = w.ticket.arrival
	} else {
		w.arrival = l.arrivals.Add(1)
	}
	at := len(l.waiting)
	for at > 0 && l.waiting[at-1].arrival >= w.arrival {
		at--
	}
	l.waiting = slices.DeleteFunc(slices.Insert(l.waiting, at, w), func(other *waiter) bool {
		return other.absent && other.arrival == w.arrival && other.class == class
	})
	l.admit()
	return w
}

func (l *Ledger) withdraw(w *waiter) {
	if i := slices.Index(l.waiting, w); i >= 0 {
		l.waiting = slices.Delete(l.waiting, i, i+1)
		l.admit()
	}
}

func (l *Ledger) first(class Class) *waiter {
	if i := slices.IndexFunc(l.waiting, func(w *waiter) bool { return w.class == class }); i >= 0 {
		return l.waiting[i]
	}
	return nil
}

// shed refuses the client for which class has no place.
func (l *Ledger) shed(class Class) {
	places := max(minPlaces, l.capacity/bytesPerPlace)
	for _, w := range l.waiting {
		if w.class != class || w.ticket == nil || w.absent {
			continue
		}
		if places--; places < 0 {
			l.withdraw(w)
			close(w.decided)
			return
		}
	}
}

// admit serves the waiters in order of arrival. The first of a class that does not
// fit holds up the rest of that class, and what it lacks is kept from other classes.
func (l *Ledger) admit() {
	l.wanted = [classes]int64{}
	// Short work within its assured share does not wait for a whole queue of earlier
	// long work, unless that would leave none of the long work running.
	urgent := l.first(Request)
	if urgent != nil && l.used[Bulk] > 0 && urgent.bytes <= l.assured(Request) {
		l.wanted[Request] = urgent.bytes
	}
	held := l.used
	var blocked [classes]bool
	l.waiting = slices.DeleteFunc(l.waiting, func(w *waiter) bool {
		if w == urgent {
			l.wanted[Request] = 0
		}
		if blocked[w.class] {
			return false
		}
		if !l.fits(w) {
			if w.class != Remote && w.bytes <= l.Limit(w.class)-l.used[w.class] {
				l.wanted[w.class] = max(l.wanted[w.class], w.bytes)
			}
			// If the class holds nothing, holding it up frees nothing, and the wait may be for hours.
			blocked[w.class] = held[w.class] > 0
			return false
		}
		if !w.absent {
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

// Crowded returns a channel that is closed as soon as a claim waits in any queue.
func (l *Ledger) Crowded() <-chan struct{} { return l.crowded.Load().(chan struct{}) }

// IsCrowded reports whether a claim waits. It takes no lock.
func (l *Ledger) IsCrowded() bool {
	select {
	case <-l.Crowded():
		return true
	default:
		return false
	}
}

func (l *Ledger) fits(w *waiter) bool {
	if w.class == Remote {
		return w.bytes <= l.free(Remote)
	}
	free := min(l.free(w.class), l.unclaimed(w.class))
	if l.used[w.class] > 0 {
		switch kept := l.capacity * headroom / 100; w.class {
		case Request:
			free -= kept
		case Write, Bulk:
			free = min(free, l.spare()-kept)
		default:
		}
	}
	return w.bytes <= free
}
