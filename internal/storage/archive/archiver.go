package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// reviewEvery is how often a node goes through its days although neither the latest backup nor the date has changed.
const reviewEvery = 10 * time.Minute

// A Replica is the node's part in its shard.
type Replica interface {
	// ReadyStore fails while the store may be far behind or about to be replaced, or a peer could not read a stub.
	ReadyStore() (*store.Store, error)
	Archived() store.Archived
	// SetLacksArchive says whether the replica has archived days that it may be unable to read.
	SetLacksArchive(bool)
	Leads() bool
	Attach(context.Context, store.ArchivedDay, []*piece.RemoteSeries) (catalog.Attached, error)
}

// Config is what an Archiver needs.
type Config struct {
	Bucket
	Topology *topology.Topology
	Replica  Replica
	Network  wire.Network
	Ledger   *flow.Ledger
	Log      *slog.Logger
}

// An Archiver keeps one replica's old days in the latest backup, and its recent ones on its disk.
// Each replica does so by itself, as it merges by itself.
type Archiver struct {
	Config
	underWay underWay
	due      atomic.Int64
	seen     atomic.Pointer[sighting]
	// hasAttached says that a restore has attached a day, which may be recent enough to belong on the disk.
	hasAttached atomic.Bool

	// reviewed is the occasion of the last successful review, and reviewedAt is when that review began.
	reviewed   occasion
	reviewedAt time.Time
}

// An occasion is what decides where each day belongs.
type occasion struct {
	manifest   string // of the latest backup, if the cluster may read that
	firstLocal int64  // the start of a day
}

// New returns an Archiver, and registers its calls.
func New(cfg Config) *Archiver {
	a := &Archiver{Config: cfg}
	a.seen.Store(new(sighting))
	wire.HandleJSON(cfg.Network, heldCall, a.answerHeld)
	cfg.Network.Handle(attachCall, a.answerAttach)
	return a
}

// Due returns how many days have yet to be archived or fetched back.
func (a *Archiver) Due() int64 { return a.due.Load() }

// Run works until ctx ends.
func (a *Archiver) Run(ctx context.Context) {
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { a.watch(ctx) })
	var loggedAt time.Time
	for pause := time.Second; timing.Sleep(ctx, pause); {
		s, err := a.Replica.ReadyStore()
		if pause = time.Second; err != nil {
			continue
		}
		began := time.Now()
		if err = a.reviewIfDue(ctx, s); err == nil || ctx.Err() != nil {
			continue
		}
		// A day that can never be archived must not keep the node busy.
		if pause = pollEvery + min(4*time.Since(began), reviewEvery); time.Since(loggedAt) >= reviewEvery {
			a.Log.Warn("some days cannot be archived or fetched back for now", "error", err)
			loggedAt = time.Now()
		}
	}
}

func (a *Archiver) reviewIfDue(ctx context.Context, s *store.Store) (err error) {
	began, seen := time.Now(), a.seen.Load()
	now := occasion{seen.manifest, chunk.WindowStart(began.Add(-a.Topology.Archive.LocalTime()).UnixMilli())}
	if seen.failure != nil && !errors.Is(seen.failure, errNotHeld) { // it may still fetch its days back
		return seen.failure
	}
	if now == a.reviewed && began.Sub(a.reviewedAt) < reviewEvery && (began.Sub(a.reviewedAt) < pollEvery || !a.hasAttached.Swap(false)) {
		return nil
	}
	a.reviewedAt = time.Time{}
	if err = a.review(ctx, s, now); err == nil {
		a.reviewed, a.reviewedAt = now, began
	}
	return err
}

// review moves each day to where it belongs, the newest first. One day's failure does not stop the others.
func (a *Archiver) review(ctx context.Context, s *store.Store, now occasion) (failure error) {
	due, err := a.findDue(ctx, s, now)
	if err != nil {
		return err
	}
	a.due.Store(int64(len(due)))
	// A backup removes files only after it has published, and has then asked what is held.
	// So the lists stay if their backup is still the latest after they have been marked as held.
	defer a.underWay.hold(due...)()
	if head, _, err := a.Catalog.Head(ctx); err != nil || a.latestManifest(head) != now.manifest {
		return err
	}
	for _, day := range due {
		if err := a.move(ctx, s, day); err != nil {
			failure = cmp.Or(failure, fmt.Errorf("%s: %w", catalog.Date(day.Start), err))
			if _, _, err := a.Catalog.Head(ctx); err != nil {
				break // each further day would wait for the bucket too
			}
		} else {
			a.due.Add(-1)
		}
	}
	return failure
}

// findDue returns the days that must move. A day without a List is to be fetched back to the disk.
func (a *Archiver) findDue(ctx context.Context, s *store.Store, now occasion) (_ []catalog.Day, err error) {
	var manifest catalog.Manifest
	if now.manifest != "" {
		if manifest, err = a.Catalog.Manifest(ctx, now.manifest); err != nil {
			return nil, err
		}
	}
	days := slices.DeleteFunc(manifest.Days, func(d catalog.Day) bool { return d.Start >= now.firstLocal || !d.ReadBack })
	for _, start := range slices.Compact(slices.Sorted(maps.Values(s.Archived().Sources))) {
		if start >= now.firstLocal {
			days = append(days, catalog.Day{Start: start})
		}
	}
	slices.Reverse(days)
	return slices.DeleteFunc(days, func(d catalog.Day) bool { return !s.NeedsArchiving(inStore(d)) }), nil
}

func inStore(d catalog.Day) store.ArchivedDay {
	return store.ArchivedDay{Start: d.Start, Source: d.List}
}

func (a *Archiver) shareOf(s *store.Store) share { return share{s.Residue(), a.Topology.ShardBy} }

func (a *Archiver) move(ctx context.Context, s *store.Store, day catalog.Day) (err error) {
	var list catalog.List
	if day.List != "" {
		if list, err = a.Catalog.List(ctx, day); err != nil {
			return err
		}
	}
	own := a.shareOf(s)
	parts := list.PartsOf(own.Residue, own.by)
	memory, err := a.awaitMemory(ctx, s.ArchiveBytes()+indexBytes(parts))
	if err != nil {
		return err
	}
	defer memory.Release()
	return s.Archive(ctx, inStore(day), a.openIndex(ctx, list, parts, own).next)
}

func (a *Archiver) awaitMemory(ctx context.Context, bytes int64) (*flow.Reservation, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return a.Ledger.Await(ctx, flow.Background, bytes)
}
