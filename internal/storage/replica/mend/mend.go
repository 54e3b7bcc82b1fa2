// Package mend repairs the damaged files of a replica's store from its peers, and supplies the peers' mends.
// The store rewrites the files. This package decides when, remembers the damage, and carries the pages.
//
// The list of damaged files outlasts a restart. For example, a scan meets a bad checksum, and the store has
// [Mender.Notice] called. The Mender asks each peer's [Supplier] for the lost range, and tries again until no damage is
// left.
package mend

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
)

// Config is what a Mender needs.
type Config struct {
	Store  *datadir.Store
	Ledger *flow.Ledger
	Log    *slog.Logger
	// PageBytes is how much is asked for at once.
	PageBytes int

	// Sources returns the stores that one attempt asks.
	Sources func() []repair.Peer
	// Reserves returns the stores that are asked for what the Sources lack: those of nodes without a seat,
	// and those that were set aside.
	Reserves func(context.Context) []repair.Peer
	// Guard runs an attempt, and may cancel it.
	Guard func(attempt func(context.Context) error) error
	// HasLost is that of repair.MendOptions.
	HasLost func() bool
	// OnAttempt is called with the result of each. After store.ErrOutOfStep, only a refill can mend the store.
	OnAttempt func(error)
}

// A Mender mends the damage that a store knows of. Any goroutine may use it.
type Mender struct {
	cfg                Config
	mending, recording *chore
	record             record

	// failure is why the last attempt has left damage, if it has.
	failure atomic.Pointer[error]
}

// New returns a Mender. The store need not be open yet.
func New(cfg Config) *Mender {
	return &Mender{
		cfg: cfg, record: record{store: cfg.Store},
		mending: newChore("mending", cfg.Log), recording: newChore("noting the damaged files", cfg.Log),
	}
}

// Recall tells a store that has just been opened of the damage that was known before. It comes before Run.
func (m *Mender) Recall() {
	m.record.recall()
	m.recording.ask() // a damaged file may be gone by now
}

// Run mends, and keeps the list of damaged files, until ctx ends.
func (m *Mender) Run(ctx context.Context) {
	var chores sync.WaitGroup
	chores.Go(func() { m.recording.run(ctx, m.record.save) })
	m.mending.run(ctx, func() error { return m.attempt(ctx) })
	chores.Wait()
}

// Notice says that the store has found damage, or has been replaced.
func (m *Mender) Notice() {
	m.mending.ask()
	m.recording.ask()
}

// IsBusy reports whether there may be damage that is not mended yet.
func (m *Mender) IsBusy() bool { return m.mending.isPending() }

// Failure returns why the last attempt has left damage, or nil.
func (m *Mender) Failure() error {
	if failure := m.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// Fail sets Failure, until the next attempt has ended.
func (m *Mender) Fail(err error) { m.failure.Store(&err) }

// LacksRoom reports whether the last attempt has failed for that.
func (m *Mender) LacksRoom() bool { return errors.Is(m.Failure(), store.ErrFull) }

// Unmendable says why the store has damage that the last attempt could not mend.
func (m *Mender) Unmendable() string {
	failure := m.Failure()
	if failure == nil || m.cfg.Store.Load().Stats().DamagedFiles == 0 {
		return ""
	}
	first, _, _ := strings.Cut(failure.Error(), "\n")
	return first
}

// UnsuppliedSeries names the series that no peer could supply to the last attempt, if that is why it has failed.
func (m *Mender) UnsuppliedSeries() string {
	if loss, ok := errors.AsType[*repair.LossError](m.Failure()); ok {
		return loss.Series()
	}
	return ""
}

// RefuseUnread takes the error, if any, with which a write's item could not be compared. It returns nil
// while a mend may yet help, and store.ErrCorrupt if the fault is this replica's own, so that another could take the write.
func (m *Mender) RefuseUnread(item int, err error) error {
	failure := m.Failure()
	switch isDamage := errors.Is(err, store.ErrCorrupt); {
	case err == nil, isDamage && failure == nil:
		return nil
	case !isDamage:
		return wire.RefuseItem(item, fmt.Sprintf("the write cannot be compared with the saved samples: %v", err))
	}
	const format = "the write repeats or spans samples that are damaged, and that %s; see `sluice status`: %v"
	switch _, isLost := errors.AsType[*repair.LossError](failure); {
	case isLost:
		return wire.RefuseItem(item, fmt.Sprintf(format, "no peer can supply", err))
	case errors.Is(failure, store.ErrFull):
		return wire.RefuseItem(item, fmt.Sprintf(format, "the disk has no room to mend", err))
	default:
		return err
	}
}

func (m *Mender) attempt(ctx context.Context) error {
	began := time.Now()
	err := m.cfg.Guard(m.mendAll)
	m.recording.ask()
	if err == nil {
		m.failure.Store(nil)
		m.cfg.OnAttempt(err)
		return nil
	}
	m.Fail(err)
	m.cfg.OnAttempt(err)
	timing.Sleep(ctx, min(time.Since(began), maxPause)) // a failed attempt may have copied most of a large file
	return err
}

func (m *Mender) mendAll(ctx context.Context) error {
	damaged := m.cfg.Store.Load()
	memory, err := m.cfg.Ledger.Await(ctx, flow.Background, damaged.Repair.MendBytes()+2*int64(m.cfg.PageBytes))
	if err != nil {
		return err
	}
	defer memory.Release()
	opts := repair.MendOptions{Peers: m.cfg.Sources(), PageBytes: m.cfg.PageBytes, HasLost: m.cfg.HasLost}
	err = damaged.Repair.Mend(ctx, opts)
	if _, isLacking := errors.AsType[*repair.LossError](err); !isLacking {
		return err
	}
	// Only the peers' answers say what a failure means: a reserve that is out of step has no store to copy.
	reserves := m.cfg.Reserves(ctx)
	if opts.Peers = append(opts.Peers, reserves...); len(reserves) > 0 && damaged.Repair.Mend(ctx, opts) == nil {
		return nil
	}
	return err
}
