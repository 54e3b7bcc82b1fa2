package write

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
)

// A request is one write or edit, from when it is split until it is answered.
type request struct {
	// items holds the items in order of shard, or what every shard gets. It is nil once the request is over,
	// so that the spans which a stuck shard still has neither send it nor keep its memory alive.
	items atomic.Pointer[flow.Buffer]
	// attempt is the one that the request belongs to, if any. epoch is that of the attempt which it withdraws.
	attempt withdrawal.Attempt
	epoch   uint64
	// quota is set if the sender's new series are counted.
	quota *token.SeriesQuota
	// declared is set for an edit with a ticket.
	declared declarations
	// checkClient is set for one whose client can show that it still waits.
	checkClient ClientCheck
	// watch and permit are set for an edit that belongs to none.
	watch   *timing.Watch
	permit  *permit
	unsaved atomic.Int32 // spans
	arrived time.Time
	ended   chan error // keeps the first outcome

	mu     sync.Mutex
	result Result
	// refused holds the series of result.Refusals.
	refused []series.ID

	// series counts those that the source has given, and keyBytes their keys.
	series, keyBytes int
	keys             atomic.Pointer[keyTable] // once they have been needed
	loading          sync.Mutex               // guards the rest
	source           Source                   // nil once the request is closed
	keptKeys         *keyList
	keyMemory        *flow.Reservation // of keys that were read again
}

func newRequest(attempt withdrawal.Attempt, source Source) *request {
	return &request{attempt: attempt, source: source, arrived: time.Now(), ended: make(chan error, 1)}
}

// requestFrom returns the request of ctx's client.
func requestFrom(ctx context.Context, source Source) *request {
	r := newRequest(AttemptOf(ctx), source)
	r.checkClient, _ = ctx.Value(clientCheckKey{}).(ClientCheck)
	if r.declared = declarationsOf(ctx); r.attempt == (withdrawal.Attempt{}) {
		r.watch, r.permit = watchOf(ctx), permitOf(ctx)
	}
	return r
}

// wait returns the request's outcome. From then on, no call that has yet to choose its route will carry it.
func (r *request) wait(ctx context.Context) error {
	select {
	case err := <-r.ended:
		return err
	case <-ctx.Done():
		r.items.Store(nil)
		return ctx.Err()
	}
}

// close ends the use of the source, and lets go of the keys.
func (r *request) close() {
	r.loading.Lock()
	defer r.loading.Unlock()
	r.keyMemory.Release()
	r.source, r.keptKeys = nil, nil
	r.keys.Store(nil)
}

func (r *request) isOver() bool { return r.items.Load() == nil }

// spanSaved ends the request if that was its last span.
func (r *request) spanSaved() {
	if r.unsaved.Add(-1) == 0 {
		r.end(nil)
	}
}

func (r *request) fail(err error) {
	r.items.Store(nil)
	r.end(err)
}

func (r *request) end(err error) {
	select {
	case r.ended <- err:
	default:
	}
}

// refuse counts samples of a series as refused, of which example returns one.
// That is called only if the result has room for it, and may leave out the key.
func (r *request) refuse(id series.ID, count int, example func() Refusal) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Saved -= count
	r.result.Refused += count
	if len(r.result.Refusals) < MaxRefusals {
		refusal := example()
		refusal.Key = slices.Clone(refusal.Key)
		r.result.Refusals, r.refused = append(r.result.Refusals, refusal), append(r.refused, id)
	}
}

func (r *request) noteConflicts(count int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Conflicts += count
}

func (r *request) noteExpired(count int, cutoff int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.result.Expired == 0 || cutoff > r.result.Cutoff {
		r.result.Cutoff = cutoff
	}
	r.result.Expired += count
}

// A span is the place in a request's items of those that one shard has yet to save. It is in one queue or call
// at a time, and so are saved in order: the first of a request's values for a time is the one that wins.
type span struct {
	request  *request
	from, to uint32
}

func (s span) size() int { return int(s.to - s.from) }
