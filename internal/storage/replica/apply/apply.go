// Package apply applies a log's committed entries to the store, in order, or has the store refilled where the log
// cannot. It tells the proposers of entries what became of them.
//
// The [Applier] is the only one to change the store's entries, and runs on a goroutine of its own, so a slow store
// never holds up the log. For example, the leader appends entry 91 and calls [Applier.Expect]. Once that is committed,
// [Applier.Feed] hands it over, and the writer hears the [Outcome] after the store has applied it.
package apply

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/refill"
	"kestrelgrid.example/sluice/internal/storage/replica/retention"
	"kestrelgrid.example/sluice/internal/storage/store"
)

const (
	// MaxTasks lets the applier go on with a second batch while the log syncs.
	MaxTasks = 2
	// retryPause is the time before an entry that could not be applied is tried again.
	retryPause = 500 * time.Millisecond
	// MendTimeout is how long an entry waits for the damage in its way to be mended, before the store is refilled.
	MendTimeout = 2 * time.Minute
)

// Config is what an Applier needs. Its functions are called by the goroutine of Run.
type Config struct {
	Store    *datadir.Store
	Refiller *refill.Refiller
	Log      *slog.Logger

	// IsReady reports whether the replica has no use for a partial copy.
	IsReady func() bool
	// OnApplied, if set, is called after each entry that the store has applied.
	OnApplied func()
	// OnChange is called when a task has ended, or an entry has failed.
	OnChange func()

	// HasMissedLoss reports whether the store must be refilled in place of applying an entry.
	HasMissedLoss func(raft.Entry) bool
}

// An Applier is the only one to change a store's entries. The log's goroutine feeds it, and another runs it.
type Applier struct {
	cfg   Config
	tasks chan task
	// pending counts the tasks that are not finished.
	pending atomic.Int32
	// failure is why the store cannot go on, if it cannot.
	failure                atomic.Pointer[error]
	needsCopy, isRefilling atomic.Bool
	// unreadable is the next entry to hand over, if the log has lost that.
	unreadable atomic.Uint64

	// These belong to the log's goroutine. fed is the last index that was handed over.
	fed     uint64
	waiting waiters
}

// A task is a batch of committed entries to apply, or else a refill.
type task struct {
	entries []raft.Entry
	// waiters are those whose indexes are among the entries.
	waiters waiters
	// needed is the index that a refill must reach.
	needed uint64
}

// New returns an Applier. The store need not be open yet.
func New(cfg Config) *Applier { return &Applier{cfg: cfg, tasks: make(chan task, MaxTasks)} }

// IsBusy reports whether a task is not finished. Any goroutine may call it, like the next five.
func (a *Applier) IsBusy() bool { return a.pending.Load() > 0 }

// IsApplying reports whether the store is at work on committed entries, unlike one that has failed or is being refilled.
func (a *Applier) IsApplying() bool { return a.IsBusy() && a.Failure() == nil && !a.isRefilling.Load() }

// Failure returns why the store cannot go on, or nil.
func (a *Applier) Failure() error {
	if failure := a.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// Unreadable returns the entry that the store needs next, if the log has lost that, or 0.
func (a *Applier) Unreadable() uint64 {
	if index := a.unreadable.Load(); index == a.cfg.Store.Load().Applied()+1 {
		return index
	}
	return 0
}

// Fail sets Failure, until the store next applies an entry.
func (a *Applier) Fail(err error) { a.failure.Store(&err) }

// SetNeedsCopy says whether only a refill can mend the store. The next task is then one.
func (a *Applier) SetNeedsCopy(needs bool) { a.needsCopy.Store(needs) }

// Run does what Feed hands over, until ctx ends.
func (a *Applier) Run(ctx context.Context) {
	for {
		select {
		case t := <-a.tasks:
			if t.needed > 0 {
				a.refill(ctx, t.needed)
			}
			a.applyBatch(ctx, t)
		case <-ctx.Done():
			return
		}
		if a.cfg.Refiller.MayHoldCopy() && a.cfg.IsReady() {
			a.cfg.Refiller.DropCopy()
		}
		a.pending.Add(-1)
		a.cfg.OnChange()
	}
}

// refill makes one round of attempts. Feed asks again if that was not enough.
func (a *Applier) refill(ctx context.Context, needed uint64) {
	a.isRefilling.Store(true)
	defer a.isRefilling.Store(false)
	err := a.cfg.Refiller.Refill(needed)
	if err == nil {
		a.failure.Store(nil)
		return
	}
	if !errors.Is(err, refill.ErrNoSource) && ctx.Err() == nil && a.failure.Swap(&err) == nil {
		a.cfg.Log.Warn("a refill has failed, and will be tried again", "error", err)
	}
	timing.Sleep(ctx, refill.Pause(err))
}

func (a *Applier) applyBatch(ctx context.Context, t task) {
	backlog := t.backlog()
	for i, e := range t.entries {
		// After a refill the store may be past the batch, or before it.
		target := a.cfg.Store.Load()
		if e.Index != target.Applied()+1 {
			continue
		}
		if backlog != nil && target.ApplyBacklog(ctx, e.Index, backlog[i:]) > 0 {
			a.failure.Store(nil)
		} else if result, ok := a.apply(ctx, e); ok {
			t.waiters.takeThrough(e.Index).answer(e.Position, Outcome{Result: result})
		}
	}
	t.waiters.fail(errRefilled)
}

// backlogBytes of commands in one batch show that the replica is catching up.
const backlogBytes = 3 << 19

// backlog returns the commands of the task's entries, or nil if they are few or a proposer waits for one.
func (t task) backlog() (commands [][]byte) {
	bytes := 0
	for _, e := range t.entries {
		bytes += len(e.Command())
	}
	if bytes < backlogBytes || len(t.waiters) > 0 {
		return nil
	}
	for _, e := range t.entries {
		commands = append(commands, e.Command())
	}
	return commands
}

// apply applies one entry, however long that takes. It gives up if ctx ends, or the store is refilled instead.
func (a *Applier) apply(ctx context.Context, e raft.Entry) (_ store.Result, ok bool) {
	if a.cfg.HasMissedLoss(e) {
		a.refill(ctx, e.Index)
		return store.Result{}, false
	}
	var failingSince time.Time
	for {
		target := a.cfg.Store.Load()
		before := retention.MarksOf(target)
		result, err := target.Apply(ctx, e.Index, e.Command())
		if err == nil {
			a.failure.Store(nil)
			if a.cfg.OnApplied != nil {
				a.cfg.OnApplied()
			}
			retention.MarksOf(target).LogChange(a.cfg.Log, before)
			return result, true
		}
		if failingSince.IsZero() && ctx.Err() == nil {
			failingSince = time.Now()
			a.cfg.Log.Error("the store cannot apply an entry, and will try again", "index", e.Index, "error", err)
		}
		a.Fail(err)
		a.cfg.OnChange()
		if !timing.Sleep(ctx, retryPause) {
			return store.Result{}, false
		}
		hopeless := a.needsCopy.Swap(false) || time.Since(failingSince) > MendTimeout
		if errors.Is(err, store.ErrCorrupt) && hopeless {
			a.refill(ctx, e.Index)
			return store.Result{}, false
		}
	}
}
