package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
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
	"kestrelgrid.example/sluice/internal/storage/store/offload"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/stub"
)

// reviewEvery is how often a node goes through its days although neither the latest backup nor the date has changed.
const reviewEvery = 10 * time.Minute

// A Replica is the node's part in its shard.
type Replica interface {
	// ReadyStore fails while the store may be far behind or about to be replaced, or a peer could not read a stub.
	ReadyStore() (*store.Store, error)
	Archived() offload.Archived
	// SetLacksArchive says whether the replica may be unable to read archived days, or to attach any.
	SetLacksArchive(bool)
	// SetAudited says why the stubs of a store keep the replica from being ready, or with nil that they don't.
	SetAudited(*store.Store, error)
	// AskPeers yields the answers of the peers that give one.
	AskPeers(ctx context.Context, method string, request []byte) iter.Seq[[]byte]
	// AskParents is AskPeers for the replicas of the shard that this one was split off, if any.
	AskParents(ctx context.Context, method string, request []byte) iter.Seq[[]byte]
	// Leads reports whether the replica leads a shard, and returns the last edit that it knows of.
	Leads(shard int) (wire.Edit, bool)
	Attach(context.Context, *wire.WriteRequest, stub.ArchivedDay, []*piece.RemoteSeries) (catalog.Attached, wire.Receipt, error)
}

// Config is what an Archiver and an Auditor need.
type Config struct {
	Bucket
	Topology *topology.Topology
	Replica  Replica
	Network  wire.Network
	Ledger   *flow.Ledger
	Log      *slog.Logger
	// Hold, if set, has the catalog keep its present files for the cluster.
	Hold func(context.Context) error
}

// firstLocal returns the start of the first day that belongs on the disk.
func (cfg Config) firstLocal(now time.Time) int64 {
	return chunk.WindowStart(now.Add(-cfg.Topology.Archive.LocalTime()).UnixMilli())
}

// An Archiver keeps one replica's old days in the latest backup, and its recent ones on its disk.
// Each replica does so by itself, as it merges by itself.
type Archiver struct {
	Config
	underWay underWay
	due      atomic.Int64
	seen     atomic.Pointer[sighting]
	// badBackup is the first that the last review has met, if any.
	badBackup atomic.Pointer[badBackupError]
	// hasAttached says that a restore has attached a day, which may be recent enough to belong on the disk.
	hasAttached atomic.Bool

	// reviewed is the occasion of the last successful review, and reviewedAt is when that review began.
	reviewed   occasion
	reviewedAt time.Time
}

// An occasion is what decides where each day belongs.
type occasion struct {
	manifest   string       // of the latest backup, if the cluster may read that
	firstLocal int64        // the start of a day
	store      *store.Store // which a refill replaces
}

// New returns an Archiver, and registers its calls.
func New(cfg Config) *Archiver {
	a := &Archiver{Config: cfg}
	a.seen.Store(new(sighting))
	wire.HandleJSON(cfg.Network, appliedCall, a.answerApplied)
	cfg.Network.Handle(heldCall, a.answerHeld)
	cfg.Network.Handle(markCall, a.answerMark)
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
	now := occasion{seen.manifest, a.firstLocal(began), s}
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
	var badBackup *badBackupError
	defer func() { a.badBackup.Store(badBackup) }()
	for _, day := range due {
		if err := a.move(ctx, s, day); err != nil {
			if badBackup == nil {
				badBackup, _ = errors.AsType[*badBackupError](err)
			}
			failure = cmp.Or(failure, fmt.Errorf("%s: %w", catalog.Date(day.Start), err))
			if errors.Is(err, offload.ErrTooManyStubs) {
				continue
			}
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
	for _, start := range slices.Compact(slices.Sorted(maps.Values(s.Offload.Archived().Sources))) {
		if start >= now.firstLocal {
			days = append(days, catalog.Day{Start: start})
		}
	}
	slices.Reverse(days)
	return slices.DeleteFunc(days, func(d catalog.Day) bool { return !s.Offload.NeedsArchiving(inStore(d)) }), nil
}

func inStore(d catalog.Day) stub.ArchivedDay {
	return stub.ArchivedDay{Start: d.Start, Source: d.List}
}

func (a *Archiver) move(ctx context.Context, s *store.Store, day catalog.Day) error {
	if err := s.Offload.CheckRoomFor(inStore(day)); err != nil {
		return err
	}
	files, release, err := a.openDay(ctx, s, day, func(bytes int64) (*flow.Reservation, error) {
		return a.awaitMemory(ctx, s.Offload.ArchiveBytes()+bytes)
	})
	badReads := a.Checks.BadReads.Load()
	if err == nil {
		defer release()
		err = s.Offload.Archive(ctx, inStore(day), files)
	}
	if err != nil && day.List != "" && (catalog.IsUnusable(err) || a.Checks.BadReads.Load() > badReads) {
		return &badBackupError{day.Start, slices.Contains(slices.Collect(maps.Values(s.Offload.Archived().Sources)), day.Start), err}
	}
	return err
}

// A badBackupError keeps a day where it is, until an operator has it backed up anew.
type badBackupError struct {
	day int64
	// isArchived says that the replica itself reads the day from the bucket, so it may have nothing to write anew.
	isArchived bool
	cause      error
}

func (e *badBackupError) Error() string {
	if e.isArchived {
		return fmt.Sprintf("the latest backup is damaged, and %s is archived, so put the file back from a mirror, "+
			"or see docs/archive.md; --rewrite helps only if the cluster can still read that day: %v", catalog.Date(e.day), e.cause)
	}
	return fmt.Sprintf("the latest backup is damaged, so run `sluice backup --rewrite %s`: %v", catalog.Date(e.day), e.cause)
}

func (a *Archiver) awaitMemory(ctx context.Context, bytes int64) (*flow.Reservation, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return a.Ledger.Await(ctx, flow.Background, bytes)
}
