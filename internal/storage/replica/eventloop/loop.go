// Package eventloop runs the one goroutine that owns a replica's Raft node and log.
//
// Everything that reads or changes the Raft node is an event on that goroutine, so the node needs no lock. The owner
// supplies a step function, which runs at most one event, saves its outcome, and then calls [Loop.Reply].
//
// Invariants:
//
//   - One event runs at a time, and [Ask] returns its answer only once the event's outcome is on disk.
//   - A loop whose disk hangs takes no events, so the replica's peers treat it as dead.
//   - Work that may block runs on [Loop.Workers], and reports back with [Loop.Tell].
//   - Every wait ends when the loop does.
//
// For example, a handler of a peer's call reads the term like this:
//
//	term, err := eventloop.Ask(ctx, loop, func() func() uint64 {
//		node.Answer(request)                               // runs on the loop
//		return func() uint64 { return node.Status().Term } // runs there too, after the sync
//	})
package eventloop

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
)

// stallAfter is how long a step of the loop may take before the replica counts its disk as hung.
const stallAfter = 2 * time.Second

// Config is what a Loop needs.
type Config struct {
	Logger *slog.Logger
	// Admit fails while the loop takes no events, so that callers do not wait for it.
	Admit func() error
	// Explain turns the cause of the loop's end into the error that callers get.
	Explain func(cause error) error
}

// A Loop is the events and the clock of one goroutine. It runs once, until End is called.
type Loop struct {
	Config
	// Ctx ends with the loop, and then has the cause that was given to End.
	Ctx context.Context
	End context.CancelCauseFunc
	// Workers are the goroutines that must return before the disk is closed.
	Workers sync.WaitGroup

	// Any goroutine may use these.
	events    chan func()
	wake      chan struct{}
	changed   broadcast
	busySince atomic.Pointer[time.Time] // when the loop began the step that it is in

	// The rest belongs to the loop's goroutine. Now is when the step began, or its last sync ended.
	Now    time.Time
	wakeAt time.Time
	// reply, if set, answers the event once its outcome is durable.
	reply func()
}

// New returns a Loop that ends with ctx at the latest.
func New(ctx context.Context, cfg Config) *Loop {
	l := &Loop{Config: cfg, events: make(chan func()), wake: make(chan struct{}, 1)}
	l.Ctx, l.End = context.WithCancelCause(ctx)
	return l
}

// Run calls step for each event, after each Wake, at each time that was given to Due, and at least every idle.
// The event is nil in all cases but the first. Run returns why the loop has ended.
func (l *Loop) Run(idle time.Duration, step func(event func())) error {
	l.Wake()
	timer := time.NewTimer(idle)
	defer timer.Stop()
	var armed time.Time
	for l.Ctx.Err() == nil {
		var event func()
		select {
		case event = <-l.events:
		case <-l.wake:
		case <-timer.C:
			armed = time.Time{}
		case <-l.Ctx.Done():
			continue
		}
		l.Step(idle, func() { step(event) })
		if armed.IsZero() || l.wakeAt.Before(armed) {
			armed = l.wakeAt
			timer.Reset(max(time.Until(armed), 1))
		}
	}
	return context.Cause(l.Ctx)
}

// Step sets the clock, and runs one step. Only a goroutine that is about to call Run may call it.
func (l *Loop) Step(idle time.Duration, step func()) {
	began := time.Now()
	l.busySince.Store(&began)
	defer l.busySince.Store(nil)
	l.Now, l.wakeAt = began, began.Add(idle)
	step()
}

// Reply answers the step's event, if that came from Ask. The step calls it once the event's outcome is durable.
func (l *Loop) Reply() {
	if l.reply != nil {
		l.reply()
		l.reply = nil
	}
}

// Notify has every Await look at its condition again.
func (l *Loop) Notify() { l.changed.fire() }

// Due reports whether t has come. If not, the loop wakes then.
func (l *Loop) Due(t time.Time) bool {
	if !t.After(l.Now) {
		return true
	}
	if t.Before(l.wakeAt) {
		l.wakeAt = t
	}
	return false
}

// Wake has the loop take a step soon.
func (l *Loop) Wake() { flow.Signal(l.wake) }

// Post has the loop run event. It returns once the loop has taken it.
func (l *Loop) Post(ctx context.Context, event func()) error {
	if err := l.Admit(); err != nil {
		return err
	}
	select {
	case l.events <- event:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-l.Ctx.Done():
		return l.Ended()
	}
}

// Tell has the loop run event, unless the loop ends first.
func (l *Loop) Tell(event func()) { _ = l.Post(l.Ctx, event) }

// Ask has the loop run event, and returns the result of the function that event returns, which runs once the
// event's outcome is durable.
func Ask[Answer any](ctx context.Context, l *Loop, event func() (answer func() Answer)) (Answer, error) {
	answered := make(chan Answer, 1)
	err := l.Post(ctx, func() {
		answer := event()
		l.reply = func() { answered <- answer() }
	})
	if err != nil {
		return *new(Answer), err
	}
	return Receive(ctx, l, answered)
}

// Receive waits for a value, unless ctx or the loop ends first.
func Receive[T any](ctx context.Context, l *Loop, from <-chan T) (value T, _ error) {
	select {
	case value = <-from:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	case <-l.Ctx.Done():
		return value, l.Ended()
	}
}

// Await waits until done is true. It looks again after each Notify.
func (l *Loop) Await(ctx context.Context, done func() bool) error {
	for {
		changed := l.changed.next()
		if done() {
			return nil
		}
		if _, err := Receive(ctx, l, changed); err != nil {
			return err
		}
	}
}

// Ended returns the error for a caller of a loop that has ended.
func (l *Loop) Ended() error { return l.Explain(context.Cause(l.Ctx)) }

// Stall returns how long the loop has been in its step.
func (l *Loop) Stall() time.Duration {
	if since := l.busySince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// IsStalled reports whether the step has taken so long that the disk counts as hung.
func (l *Loop) IsStalled() bool { return l.Stall() > stallAfter }

// A Job is background work of which one instance runs at a time.
type Job struct {
	running   bool
	notBefore time.Time
	backoff   timing.Backoff
}

// IsRunning reports whether the job has started, and the loop has yet to hear of its end.
func (j *Job) IsRunning() bool { return j.running }

// The pause before a job that has failed is tried again doubles between these.
const minJobPause, maxJobPause = 200 * time.Millisecond, 20 * time.Second

// Start runs work on its own goroutine, unless the job is running or has just failed.
func (l *Loop) Start(j *Job, what string, work func() error) {
	if j.running || !l.Due(j.notBefore) {
		return
	}
	j.running = true
	l.Workers.Go(func() {
		err := work()
		l.Tell(func() {
			j.running = false
			if err == nil {
				j.backoff.Reset()
				return
			}
			l.Logger.Info(what+" will be tried again", "error", err)
			j.backoff.Min, j.backoff.Max = minJobPause, maxJobPause
			j.notBefore = l.Now.Add(j.backoff.Next())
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
