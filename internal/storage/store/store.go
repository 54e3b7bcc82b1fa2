// Package store keeps one replica's samples on disk, as the state machine of its shard's log.
//
// The leader Judges a batch to make a command, the log orders the commands, and every replica Applies
// them. Equal commands in equal order give equal contents, series numbers and Results, whatever a
// replica's memory, timing and files. The store has no log of its own: after a crash it opens at
// its Durable index, and the replica applies the rest again.
//
// A key is written once, into the table of series, and a number stands for it everywhere else.
// Samples go into a memtable, which is sealed into immutable segments that are merged in the
// background. docs/storage.md describes the whole, and the formats.
//
// An idle store has no goroutine and no timer.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/base/cache"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/model/daily"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// The failures that a caller can tell apart, with errors.Is.
var (
	// ErrCorrupt fails only what touches the damage. From Open it means that the manifest is lost.
	ErrCorrupt = disk.ErrCorrupt
	// ErrFull passes when there is room again. Reads go on meanwhile.
	ErrFull        = disk.ErrFull
	ErrUnformatted = errors.New("the disk is blank")
	ErrWrongDisk   = errors.New("the disk belongs to another node")
	ErrOlderFormat = errors.New("the disk was written by an older version of Sluice")
	ErrNewerFormat = errors.New("the disk was written by a newer version of Sluice")
	ErrLocked      = errors.New("the disk is in use by another process")
	ErrClosed      = errors.New("the store is closed")
	// ErrBusy refuses a deletion for now, while too many earlier ones wait to be sealed or purged.
	ErrBusy = errors.New("too many deletions wait to be purged")
	// ErrLostEverywhere means that a mend needs samples which each peer has said that it cannot read either.
	ErrLostEverywhere = errors.New("no replica can read the samples")
	// ErrOutOfStep means that the store has yet to apply entries which a request needs, or has applied other edits.
	ErrOutOfStep = errors.New("it is at another place in the log")
)

// Options configure a store. The zero value is usable.
type Options struct {
	// FS is the file system. The default is the operating system's.
	FS vfs.FS
	// Memory bounds what the store holds, apart from open scans, batches and commands. The default is 256 MiB.
	Memory int64
	// Ledger, if set, lends its idle memory to caches for queries.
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
	folder
	id       Identity
	opts     Options
	budget   budget
	hasher   series.Hasher
	dirLock  io.Closer
	reserve  *reserve
	debris   debris
	lastFile atomic.Int64 // the last number given to a file
	lastRoom atomic.Int64 // what spareRoom has last found

	life   context.Context // ends with ErrClosed
	end    context.CancelCauseFunc
	closed sync.Once

	view              atomic.Pointer[view] // replaced under mu
	applied, lastEdit atomic.Uint64
	lastAttachment    atomic.Uint64
	recentEdits       recentEdits
	dangling          atomic.Pointer[Dangling]
	cache             numberCache
	pages             *tree.PageCache
	matches           *cache.Cache[matchesID, matches]
	inventories       *cache.Cache[inventoryID, *inventory]
	warmer            warmer
	sealed            sealedIndex
	spareCores        spareCores
	scans             sync.Map // the open ones, as keys

	// Locks are taken in this order: applying or scrubbing, committing, jobs.mu, mu.
	applying   disk.Gate
	machine    machine // under applying
	scrubbing  disk.Gate
	scrub      scrub // under scrubbing
	committing disk.Gate
	namedReach uint64 // under committing
	mu         sync.Mutex
	jobs       scheduler
}

// Open opens a store at its Durable index. It reads only the manifest. A file that is
// missing or cut short counts as damage, and does not fail Open.
func Open(dir string, id Identity, opts Options) (*Store, error) {
	opts.FS = cmp.Or(opts.FS, vfs.Default)
	opts.Log = cmp.Or(opts.Log, slog.New(slog.DiscardHandler))
	s := &Store{
		folder: folder{opts.FS, dir}, id: id, opts: opts, budget: budget(cmp.Or(opts.Memory, 256<<20)),
		hasher:   series.NewHasher(id.Cluster),
		applying: disk.NewGate(), scrubbing: disk.NewGate(), committing: disk.NewGate(),
	}
	s.reserve, s.spareCores = newReserve(s.folder), newSpareCores()
	s.pages = cache.New[tree.PageID, any](opts.Ledger, pagesShare)
	s.matches = cache.New[matchesID, matches](opts.Ledger, matchesShare)
	s.inventories = cache.New[inventoryID, *inventory](opts.Ledger, inventoriesShare)
	_, formatted, err := s.list()
	if err != nil {
		return nil, err
	}
	if !formatted {
		return nil, fmt.Errorf("%w: %s", ErrUnformatted, dir)
	}
	s.dirLock, err = s.lock()
	if err != nil {
		return nil, err
	}
	c, err := s.loadCheckpoint()
	if err != nil {
		return nil, errors.Join(err, s.dirLock.Close())
	}
	s.life, s.end = context.WithCancelCause(context.Background())
	s.machine.state = c.State.clone()
	s.applied.Store(c.State.Index)
	s.lastEdit.Store(c.State.LastEdit)
	s.recentEdits.after = c.State.LastEdit
	s.machine.changes.anyDay = c.State.Index
	s.cache.generation = c.generationAt(&c.State)
	v := &view{checkpoint: c, active: newMemtable(c.State, 0), state: c.State, subjects: s.loadSubjects()}
	v.gatherTombstones()
	v.gatherSegments()
	s.view.Store(v)
	for f := range c.filesAndExcerpts {
		if f.openErr != nil {
			s.reportDamage(f, f.openErr)
		} else if f.Suspect || f.sequential().Size != f.extent.Size {
			s.reportDamage(f, disk.Corrupt(f.disk.Path, "it is missing, cut short or copied from a damaged one"))
		}
	}
	s.reserve.open(&manifest{id, c.contents}) // a copy comes without it
	s.jobs.init(s)
	s.jobs.update(func() {
		if len(c.Segments) > 0 {
			s.jobs.armTimerLocked()
		}
	})
	if opts.KeepWarm {
		s.warmer.start(s)
	}
	return s, nil
}

// Close stops all work, and does not Flush. Open scans fail with ErrClosed.
func (s *Store) Close() (err error) {
	s.closed.Do(func() {
		s.mu.Lock()
		s.end(ErrClosed)
		s.mu.Unlock()
		s.jobs.stop()
		s.warmer.wait()
		s.applying.Lock()
		defer s.applying.Unlock()
		s.committing.Lock()
		defer s.committing.Unlock()
		s.view.Load().release()
		s.pages.Clear()
		s.matches.Clear()
		s.inventories.Clear()
		err = s.dirLock.Close()
	})
	return err
}

// err returns ErrClosed, or nil.
func (s *Store) err() error { return context.Cause(s.life) }

// Applied returns the index of the last entry applied.
func (s *Store) Applied() uint64 { return s.applied.Load() }

// Durable returns the index at which Open would find the store after a crash. It rises by itself: when the
// memtable is full or would take seconds to replay, within minutes of an edit, and within an hour of any command.
func (s *Store) Durable() uint64 { return s.view.Load().State.Index }

// LastEdit returns the index of the last deletion or replacement applied, or 0.
func (s *Store) LastEdit() uint64 { return s.lastEdit.Load() }

// Cutoff returns the time before which samples are hidden and refused, or series.MinTime.
func (s *Store) Cutoff() int64 { return s.view.Load().state.Cutoff }

// Retreat returns the index of the last command that took the cutoff back, or 0.
func (s *Store) Retreat() uint64 { return s.view.Load().state.Retreat }

// Purged returns the time before which samples are gone for good, or series.MinTime.
func (s *Store) Purged() int64 { return s.view.Load().state.Purged }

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
	v := s.view.Load()
	stats := Stats{MinTime: math.MaxInt64, MemoryBytes: v.memtableBytes() + s.indexBytes(v) + s.repeatBytes(v), ExcerptBytes: v.excerptBytes()}
	include := func(times piece.Range) {
		if times.End >= v.state.Purged {
			stats.MinTime = min(stats.MinTime, max(times.Start, v.state.Purged))
		}
	}
	for f := range v.files {
		stats.Files++
		stats.DiskBytes += f.extent.Size
		if f.damaged.Load() {
			stats.DamagedFiles++
		}
	}
	for _, f := range v.Segments {
		include(f.Times)
	}
	for _, f := range v.Tables {
		stats.Series += f.Len()
	}
	for m := range v.memtables {
		stats.Series += int64(m.series.Len())
		include(m.extent().times)
	}
	stats.Series -= v.Dropped.len()
	for _, f := range v.frozen {
		stats.Series -= f.dropped.len()
	}
	return stats
}
