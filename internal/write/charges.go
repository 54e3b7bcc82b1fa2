package write

import (
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/token"
)

const (
	// maxEndedCalls bounds each of a chargeBook's two lists, and so its memory. It exceeds the calls that run at once.
	maxEndedCalls = 2 * (maxWorkers + maxLateWorkers)
	// unansweredFor is how long a quota counts a series, and so how long a retry may reuse its charge.
	unansweredFor = time.Hour
)

// A chargeBook makes each new series of one shard count once against its sender's quota, however many calls carry it.
//
// A server learns that a series is new when the leader asks for its key. The leader asks every call that carries
// the series until one of them has saved it. So the first such call takes a charge from the quota, and the others share it.
// The book forgets a charge when no further request for that key can arrive:
//
//   - If the series was saved, that is when every attempt that was under way at that moment has ended.
//   - If the call got no answer, the series counts as begun but may not be. Its sender will retry, so the charge stays for unansweredFor.
//   - If no call can have saved the series, that is when the last of them ends. The quota then gets the charge back.
//
// The zero value is ready for use, and any goroutine may use it.
type chargeBook struct {
	mu    sync.Mutex
	byKey map[chargeKey]*charge
	// lastAttempt numbers the attempts, and running lists those that are under way, in rising order.
	lastAttempt uint64
	running     []uint64
	// These hold the charges of calls that have ended, oldest first.
	saved, unanswered []endedCall
}

type chargeKey struct {
	quota *token.SeriesQuota
	id    series.ID
}

// A charge is one series that has been taken from a quota.
type charge struct {
	chargeKey
	taken token.Minute
	// holders counts the running and ended calls that refer to it.
	holders int32
	isBegun bool
}

type endedCall struct {
	charges []*charge
	// lastAttempt is the book's when the call ended.
	lastAttempt uint64
	at          time.Time
}

// beginAttempt must precede each message whose reply may ask for keys. The caller passes the result to endAttempt
// after it has acted on that reply.
func (b *chargeBook) beginAttempt() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.lastAttempt++
	b.running = append(b.running, b.lastAttempt)
	return b.lastAttempt
}

func (b *chargeBook) endAttempt(attempt uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.running = slices.DeleteFunc(b.running, func(other uint64) bool { return other == attempt })
	b.saved = b.trim(b.saved, func(c endedCall) bool { return len(b.running) > 0 && b.running[0] <= c.lastAttempt })
	b.unanswered = b.trim(b.unanswered, func(c endedCall) bool { return time.Since(c.at) < unansweredFor })
}

// trim releases the oldest calls of a list, until it is short enough and begins with one that is needed.
func (b *chargeBook) trim(calls []endedCall, isNeeded func(endedCall) bool) []endedCall {
	for len(calls) > maxEndedCalls || len(calls) > 0 && !isNeeded(calls[0]) {
		b.release(calls[0].charges)
		calls = slices.Delete(calls, 0, 1)
	}
	return calls
}

// take returns the charge for a series, or nil if the quota is at its limit. The caller must pass it to one of the settle methods.
func (b *chargeBook) take(quota *token.SeriesQuota, id series.ID) *charge {
	b.mu.Lock()
	defer b.mu.Unlock()
	key := chargeKey{quota, id}
	c := b.byKey[key]
	if c == nil {
		taken, ok := quota.Take()
		if !ok {
			return nil
		}
		if b.byKey == nil {
			b.byKey = map[chargeKey]*charge{}
		}
		c = &charge{chargeKey: key, taken: taken}
		b.byKey[key] = c
	}
	c.holders++
	return c
}

// settleSaved counts series that a call has saved.
func (b *chargeBook) settleSaved(charges []*charge) { b.settleBegun(&b.saved, charges) }

// settleUnanswered counts series that a call may have saved.
func (b *chargeBook) settleUnanswered(charges []*charge) { b.settleBegun(&b.unanswered, charges) }

func (b *chargeBook) settleBegun(list *[]endedCall, charges []*charge) {
	if len(charges) == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range charges {
		if !c.isBegun {
			c.isBegun = true
			c.quota.Settle(c.taken, true)
		}
	}
	*list = append(*list, endedCall{charges, b.lastAttempt, time.Now()})
}

// settleUnsaved gives up a call's share in series that it has not saved.
func (b *chargeBook) settleUnsaved(charges []*charge) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.release(charges)
}

// release needs the lock.
func (b *chargeBook) release(charges []*charge) {
	for _, c := range charges {
		if c.holders--; c.holders > 0 {
			continue
		}
		if delete(b.byKey, c.chargeKey); !c.isBegun {
			c.quota.Settle(c.taken, false)
		}
	}
	if len(b.byKey) == 0 {
		b.byKey = nil // a map never shrinks
	}
}
