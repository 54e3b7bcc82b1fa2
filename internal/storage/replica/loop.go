package replica

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/storage/replica/heir"
)

// stallAfter is how long a step of the loop may take before the replica counts its disk as hung.
const stallAfter = 2 * time.Second

// A loop is the events and the clock of the goroutine that owns a session's Raft node and log.
// It ends with the session, and ctx then has the cause.
type loop struct {
	ctx     context.Context
	end     context.CancelCauseFunc
	workers sync.WaitGroup
	logger  *slog.Logger

	// Any goroutine may use these.
	events    chan func()
	wake      chan struct{}
	changed   broadcast                 // by a new view, or an applied entry
	busySince atomic.Pointer[time.Time] // when the loop began the step that it is in

	// heir is set until that has done its work. The goroutine takes no events meanwhile.
	heir atomic.Pointer[heir.Heir]

	// The rest belongs to that goroutine.
	now    time.Time // when the step began, or its last sync ended
	wakeAt time.Time
	// reply, if set, answers the event once its outcome is durable.
	reply func()
}

func newLoop(ctx context.Context, logger *slog.Logger) *loop {
	l := &loop{logger: logger, events: make(chan func()), wake: make(chan struct{}, 1)}
	l.ctx, l.end = context.WithCancelCause(ctx)
	return l
}

// due reports whether t has come. If not, the loop wakes then.
func (l *loop) due(t time.Time) bool {
	if !t.After(l.now) {
		return true
	}
	if t.Before(l.wakeAt) {
		l.wakeAt = t
	}
	return false
}

func (l *loop) wakeLoop() { flow.Signal(l.wake) }

// post has the loop run event. It returns once the loop has taken it.
func (l *loop) post(ctx context.Context, event func()) error {
	if l.heir.Load() != nil {
		return errIsHeir
	}
	select {
	case l.events <- event:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-l.ctx.Done():
		return l.ended()
	}
}

// tell has the loop run event, unless the session ends first.
func (l *loop) tell(event func()) { _ = l.post(l.ctx, event) }

// ask has the loop run event, and returns the result of the function that event returns, which runs once the
// event's outcome is durable.
func ask[Answer any](ctx context.Context, l *loop, event func() (answer func() Answer)) (Answer, error) {
	answered := make(chan Answer, 1)
	err := l.post(ctx, func() {
		answer := event()
		l.reply = func() { answered <- answer() }
	})
	if err != nil {
		return *new(Answer), err
	}
	return receive(ctx, l, answered)
}

// receive waits for a value, unless ctx or the session ends first.
func receive[T any](ctx context.Context, l *loop, from <-chan T) (value T, _ error) {
	select {
	case value = <-from:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	case <-l.ctx.Done():
		return value, l.ended()
	}
}

// await waits until done is true. It looks again after each new view, and each entry applied.
func (l *loop) await(ctx context.Context, done func() bool) error {
	for {
		changed := l.changed.next()
		if done() {
			return nil
		}
		if _, err := receive(ctx, l, changed); err != nil {
			return err
		}
	}
}

// ended returns the error for a caller of a session that has ended.
func (l *loop) ended() error {
	cause := context.Cause(l.ctx)
	switch {
	case errors.Is(cause, context.Canceled):
		return fault.New(fault.Unavailable, "the replica is stopping")
	case l.isHalted():
		return fault.New(fault.Unavailable, "the replica has halted: %v", cause)
	default:
		return fault.New(fault.Unavailable, "the replica starts again from its disk: %v", cause)
	}
}

// stall returns how long the loop has been in its step.
func (l *loop) stall() time.Duration {
	if since := l.busySince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

func (l *loop) isStalled() bool { return l.stall() > stallAfter }

// A backgroundJob is background work of which one instance runs at a time.
type backgroundJob struct {
	running   bool
	notBefore time.Time
	backoff   timing.Backoff
}

// The pause before a job that has failed is tried again doubles between these.
const minJobPause, maxJobPause = 200 * time.Millisecond, 20 * time.Second

// start runs work on its own goroutine, unless the job is running or has just failed.
func (l *loop) start(j *backgroundJob, what string, work func() error) {
	if j.running || !l.due(j.notBefore) {
		return
	}
	j.running = true
	l.workers.Go(func() {
		err := work()
		l.tell(func() {
			j.running = false
			if err == nil {
				j.backoff.Reset()
				return
			}
			l.logger.Info(what+" will be tried again", "error", err)
			j.backoff.Min, j.backoff.Max = minJobPause, maxJobPause
			j.notBefore = l.now.Add(j.backoff.Next())
		})
	})
}

// A broadcast wakes all who wait for the next change.
type broadcast struct {
	mu      sync.Mutex
	waiting chan struct{}
}

func (b *broadcast) next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting == nil {
		b.waiting = make(chan struct{})
	}
	return b.waiting
}

func (b *broadcast) fire() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting != nil {
		close(b.waiting)
		b.waiting = nil
	}
}
