package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/model/daily"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/budget"
	"kestrelgrid.example/sluice/internal/storage/store/compact"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/excerpt"
	"kestrelgrid.example/sluice/internal/storage/store/labelfilter"
	"kestrelgrid.example/sluice/internal/storage/store/offload"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
	"kestrelgrid.example/sluice/internal/storage/store/scan"
	"kestrelgrid.example/sluice/internal/storage/store/sweep"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// The failures that a caller can tell apart, with errors.Is.
var (
	// ErrCorrupt fails only what touches the damage. From Open it means that the manifest is lost.
	ErrCorrupt = disk.ErrCorrupt
	// ErrFull passes when there is room again. Reads go on meanwhile.
	ErrFull        = disk.ErrFull
	ErrUnformatted = version.ErrUnformatted
	ErrWrongDisk   = version.ErrWrongDisk
	ErrOlderFormat = version.ErrOlderFormat
	ErrNewerFormat = version.ErrNewerFormat
	ErrLocked      = version.ErrLocked
	ErrClosed      = version.ErrClosed
	// ErrBusy refuses a deletion for now, while too many earlier ones wait to be sealed or purged.
	ErrBusy = errors.New("too many deletions wait to be purged")
	// ErrLostEverywhere means that a mend needs samples which each peer has said that it cannot read either.
	ErrLostEverywhere = repair.ErrLostEverywhere
	// ErrOutOfStep means that the store has yet to apply entries which a request needs, or has applied other edits.
	ErrOutOfStep = repair.ErrOutOfStep
)

const defaultMemory = 256 << 20

// Options configure a store. The zero value is usable.
type Options struct {
	// FS is the file system. The default is the operating system's.
	FS vfs.FS
	// Memory bounds what the store holds, apart from open scans, batches and commands. The default is 256 MiB.
	Memory int64
	// Ledger, if set, lends its idle memory to caches for queries, and to the memtables of a store with many series.
	Ledger *flow.Ledger
	// OnDurable is called when Durable has risen, and OnDamage when a damaged file is found. Neither may block.
	OnDurable func()
	OnDamage  func(error)
	Log       *slog.Logger
	// DailyJobs returns the jobs that get excerpts, the one with the best claim first. Open and ReviewJobs call it.
	DailyJobs func() []daily.Job
	// Version3 reports whether all replicas of the shard know that format. Until then the store writes
	// only what a peer of version 2 can copy. The default is that they do.
	Version3 func() bool
	// Replicated returns the last entry that both peers are known to have. The default is that they have all.
	Replicated func() uint64
	// Archive reads the chunks of stubs. Without it, whatever needs one fails.
	Archive *remote.Client
	// KeepWarm has the store load the numbers of its active series in the background, so that it can take writes
	// at their full rate whenever it comes to lead. See IsWarm.
	KeepWarm bool
}

// A Store is an open disk. It is safe for concurrent use, but only one goroutine may call Apply.
type Store struct {
	// Repair scrubs and mends the store, and supplies its peers' mends.
	Repair *repair.Repairer
	// Offload leaves the chunks of old days to the archive.
	Offload *offload.Offloader
	// Sweeper drops the series that have no samples left.
	Sweeper *sweep.Sweeper
	// Labels rules out the selectors for which the store has no series.
	Labels *labelfilter.Set

	versions *version.Set
	scanner  *scan.Scanner
	opts     Options
	closed   sync.Once

	applied, lastEdit atomic.Uint64
	lastAttachment    atomic.Uint64
	recentEdits       recentEdits
	cache             numberCache
	warmer            warmer
	memory            memory
	sealed            sealedIndex
	spareCores        spareCores

	// Locks are taken in this order: applying, the scheduler's, and the set's.
	applying disk.Gate
	machine  machine // under applying
	jobs     *compact.Scheduler
}

// Open opens a store at its Durable index. It reads only the manifest. A file that is
// missing or cut short counts as damage, and does not fail Open.
func Open(dir string, id version.Identity, opts Options) (*Store, error) {
	opts.FS = cmp.Or(opts.FS, vfs.Default)
	opts.Log = cmp.Or(opts.Log, slog.New(slog.DiscardHandler))
	s := &Store{opts: opts, applying: disk.NewGate(), spareCores: newSpareCores()}
	var err error
	s.versions, err = version.Open(version.Folder{FS: opts.FS, Dir: dir}, id, version.Options{
		Log: opts.Log, Budget: budget.Budget(cmp.Or(opts.Memory, defaultMemory)), Archive: opts.Archive, Version3: opts.Version3, Replicated: opts.Replicated,
		OnCommit: func() { s.scanner.Unpin() }, OnDamage: opts.OnDamage, OnExcerptDamage: func() { s.jobs.Review() },
	})
	if err != nil {
		return nil, err
	}
	s.scanner = scan.New(s.versions, scan.Host{
		Applied: s.Applied, LastEdit: s.LastEdit, Epoch: func() uint64 { return s.Mark().epoch }, Ledger: opts.Ledger,
	})
	s.Sweeper = sweep.New(s.versions, s.scanner)
	s.Labels = labelfilter.New(s.versions)
	s.memory.labels = s.Labels
	s.memory.budget, s.memory.cache, s.memory.sealed, s.memory.lease = s.versions.Budget, &s.cache, &s.sealed, opts.Ledger.NewLease()
	s.cache.init(s.memory.cacheLimit())
	c := s.versions.Current().Checkpoint
	s.machine.state = c.State.Clone()
	s.applied.Store(c.State.Index)
	s.lastEdit.Store(c.State.LastEdit)
	s.recentEdits.after = c.State.LastEdit
	s.machine.changes.anyDay = c.State.Index
	s.cache.generation = c.GenerationAt(&c.State)
	subjects := excerpt.LoadSubjects(s.opts.DailyJobs, s.opts.Log)
	s.versions.Publish(func(v *version.View) { v.Subjects = subjects })
	s.jobs = compact.New(s.versions, compact.Host{
		Applied: s.Applied, IsScanned: s.scanner.IsBusy, HasSpareMemory: s.memory.isSpare, OnDurable: s.afterSeal, Tick: s.tick,
		IndexSealed: func(f *version.Frozen, rest func() error) error {
			return s.sealed.cover(f, s.versions.Budget.Newest(), rest)
		},
	})
	s.Offload = offload.New(s.versions, s.jobs, s.Flush)
	s.Repair = repair.New(s.versions, s.jobs, repair.Host{
		Applied: s.Applied, LastEdit: s.LastEdit, Begun: s.machine.begun.Load, Flush: s.Flush,
		PauseApply: s.enter, ResumeApply: s.applying.Unlock, OnMend: s.machine.changes.noteMend,
		OnLostKeys: func(lost version.NumberSet) { s.cache.drop(s.versions.Current().Generation(), lost) },
	})
	if s.jobs.Review(); len(c.Segments) > 0 {
		s.jobs.ArmTimer()
	}
	if opts.KeepWarm {
		s.warmer.start(s)
	}
	return s, nil
}

// Close stops all work, and does not Flush. Open scans fail with ErrClosed.
func (s *Store) Close() (err error) {
	s.closed.Do(func() {
		s.versions.Stop()
		s.jobs.Stop()
		s.warmer.wait()
		s.Labels.Wait()
		s.applying.Lock()
		defer s.applying.Unlock()
		s.scanner.Close()
		s.memory.resize(0)
		err = s.versions.Close()
	})
	return err
}

// Scan streams the series that filter picks, as scan.Scanner.Scan describes.
func (s *Store) Scan(req stream.Scan, filter selector.Filter) (stream.Source, error) {
	return s.scanner.Scan(req, filter)
}

// Applied returns the index of the last entry applied.
func (s *Store) Applied() uint64 { return s.applied.Load() }

// Durable returns the index at which Open would find the store after a crash. It rises by itself: when the
// memtable is full or would take seconds to replay, within minutes of an edit, and within an hour of any command.
func (s *Store) Durable() uint64 { return s.versions.Current().State.Index }

// LastEdit returns the index of the last deletion or replacement applied, or 0.
func (s *Store) LastEdit() uint64 { return s.lastEdit.Load() }

// Cutoff returns the time before which samples are hidden and refused, or series.MinTime.
func (s *Store) Cutoff() int64 { return s.versions.Current().Latest.Cutoff }

// Retreat returns the index of the last command that took the cutoff back, or 0.
func (s *Store) Retreat() uint64 { return s.versions.Current().Latest.Retreat }

// Purged returns the time before which samples are gone for good, or series.MinTime.
func (s *Store) Purged() int64 { return s.versions.Current().Latest.Purged }

// Stats describe a store.
type Stats struct {
	// Series includes those that have lost their last sample since the last Sweep.
	Series int64
	// MinTime is no later than the oldest sample from Purged on. It is math.MaxInt64 in an empty store.
	MinTime                int64
	Files, DamagedFiles    int
	DiskBytes, MemoryBytes int64
	// ExcerptBytes is on the disk beside DiskBytes.
	ExcerptBytes int64
}

// Stats returns the store's present size, without reading the disk.
func (s *Store) Stats() Stats {
	v := s.versions.Current()
	stats := Stats{MinTime: math.MaxInt64, MemoryBytes: v.MemtableBytes() + s.memory.indexBytes(v) + s.memory.repeatBytes(v), ExcerptBytes: v.ExcerptBytes()}
	include := func(times piece.Range) {
		if times.End >= v.Latest.Purged {
			stats.MinTime = min(stats.MinTime, max(times.Start, v.Latest.Purged))
		}
	}
	for f := range v.Files {
		stats.Files++
		stats.DiskBytes += f.Extent.Size
		if f.Damaged.Load() {
			stats.DamagedFiles++
		}
	}
	for _, f := range v.Segments {
		include(f.Times)
	}
	for _, f := range v.Tables {
		stats.Series += f.Len()
	}
	for m := range v.Memtables {
		stats.Series += int64(m.Series.Len())
		include(m.Extent().Times)
	}
	stats.Series -= v.Dropped.Len()
	for _, f := range v.Frozen {
		stats.Series -= f.Dropped.Len()
	}
	return stats
}

// ScanBytes is the most that one open scan holds, apart from what its request lets it borrow.
const ScanBytes = budget.ScanBytes

type (
	// An Identity says whose disk a store is.
	Identity = version.Identity
	// Losses are the times that an operator has given up damaged samples.
	Losses = version.Losses
)

// Supply implements Peer, so that a store in the same process can serve another's mend.
func (s *Store) Supply(ctx context.Context, w repair.Want, bytes int) (repair.Page, error) {
	return s.Repair.Supply(ctx, w, bytes)
}

// Mended returns the last entry whose effects a mend may have brought from a peer that was ahead. Until the
// store has applied it, its samples are those of no single place in the log, and it answers no scan.
func (s *Store) Mended() uint64 { return s.versions.Current().Mended }
