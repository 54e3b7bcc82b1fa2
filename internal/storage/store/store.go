// Package store keeps one replica's samples on disk.
//
// A write is checked against what is held, and what is new goes into a head in
// memory and into that head's log. A full head is sealed into immutable segments,
// which are merged in the background. Heads and segments are the store's layers,
// and everything reads them through a piece.Union. docs/storage.md has the formats.
//
// An idle store has no goroutine and no timer.
package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// The failures that a caller can tell apart, with errors.Is.
var (
	// ErrCorrupt is final: once damage is found, every read and write fails with it.
	ErrCorrupt = disk.ErrCorrupt
	// ErrFull passes when there is room again. Reads go on meanwhile.
	ErrFull        = disk.ErrFull
	ErrUnformatted = errors.New("the disk is blank")
	ErrWrongDisk   = errors.New("the disk belongs to another node")
	ErrNewerFormat = errors.New("the disk was written by a newer version of Sluice")
	ErrLocked      = errors.New("the disk is in use by another process")
	ErrClosed      = errors.New("the store is closed")
)

// Options configure a store. The zero value is usable.
type Options struct {
	// FS is the file system. The default is the operating system's.
	FS vfs.FS
	// Memory bounds what the store holds, apart from open scans and the batches
	// of running writes. The default is 256 MiB.
	Memory int64
	// OnCorrupt is called once, on its own goroutine, when an open store finds damage.
	OnCorrupt func(error)
	Log       *slog.Logger
}

// A budget divides Options.Memory.
type budget int64

// job is what each seal or merge holds, and filters what the writer keeps of segments' filters.
func (b budget) job() int64     { return min(int64(b)/20, 16<<20) }
func (b budget) filters() int64 { return min(int64(b)/10, 32<<20) }

// unsynced and portion bound the bytes that wait for the log and for the writer.
func (b budget) unsynced() int64 { return min(int64(b)/100, 4<<20) }
func (b budget) portion() int64  { return min(max(int64(b)/400, 1<<10), 256<<10) }

// reading is for the cursors of the jobs and the writer, which grow with the length of keys.
func (b budget) reading() int64 { return min(int64(b)/6, (1+maxMerges)*ScanBytes) }

// heads is the rest, at which writers wait for a seal.
func (b budget) heads() int64 {
	return int64(b) - (1+maxMerges)*b.job() - b.reading() - b.filters() - 4*b.unsynced()
}

// head is the size at which a head is sealed. Every head pays anew for the keys
// of its series, so it is most of heads, and not half.
func (b budget) head() int64 { return b.heads() - min(b.heads()/4, 72<<20) }

// A Store is an open disk. It is safe for concurrent use.
type Store struct {
	folder
	id       Identity
	opts     Options
	budget   budget
	dirLock  io.Closer
	numbers  atomic.Int64  // the last one given to a file
	portions chan *portion // those not in use; nil until first used

	// Locks are taken in this order: writing, committing, mu.
	writing    disk.Gate
	writer     writer // under writing
	committing disk.Gate

	view   atomic.Pointer[view] // replaced under committing and mu
	life   context.Context      // ends, with the cause, when the store closes or finds damage
	end    context.CancelCauseFunc
	closed sync.Once
	scans  sync.Map // the open ones, as keys

	mu   sync.Mutex
	jobs jobs
}

// Open opens the store that Format made in dir for id.
func Open(dir string, id Identity, opts Options) (*Store, error) {
	opts.FS = cmp.Or(opts.FS, vfs.Default)
	opts.Log = cmp.Or(opts.Log, slog.New(slog.DiscardHandler))
	s := &Store{
		folder: folder{opts.FS, dir}, id: id, opts: opts, budget: budget(cmp.Or(opts.Memory, 256<<20)),
		writing: disk.NewGate(), committing: disk.NewGate(), portions: make(chan *portion, maxPortions),
	}
	for range maxPortions {
		s.portions <- nil
	}
	paths, formatted, err := s.list()
	if err != nil {
		return nil, err
	}
	if !formatted && len(paths) == 0 {
		return nil, fmt.Errorf("%w: %s", ErrUnformatted, dir)
	}
	if s.dirLock, err = s.lock(); err != nil {
		return nil, err
	}
	v := new(view)
	if err := s.load(v, paths); err != nil {
		return nil, errors.Join(err, v.close(), s.dirLock.Close())
	}
	s.view.Store(v)
	s.life, s.end = context.WithCancelCause(context.Background())
	s.jobs.changed = make(chan struct{})
	s.startJobs()
	return s, nil
}

// load fills v from the disk, and removes those of paths that are debris.
func (s *Store) load(v *view, paths []string) error {
	m, err := s.readManifest(s.id)
	if err != nil {
		return err
	}
	// The last process may have died between renaming the manifest and syncing that.
	if err := disk.SyncDir(s.fs, s.dir); err != nil {
		return err
	}
	v.meta, v.horizon = m.Meta, m.Horizon
	keep := func(number int64, path string) {
		paths = slices.DeleteFunc(paths, func(p string) bool { return p == path })
		s.numbers.Store(max(s.numbers.Load(), number))
	}
	for _, record := range m.Segments {
		layer, err := s.openSealed(record)
		if err != nil {
			return err
		}
		v.segments = append(v.segments, layer)
		keep(record.Number, s.segmentPath(record.Number))
	}
	errs := make([]error, len(m.Logs))
	v.heads = make([]*fresh, len(m.Logs))
	var replays sync.WaitGroup
	for i, number := range m.Logs {
		replays.Go(func() { v.heads[i], errs[i] = s.replay(number) })
		keep(number, s.logPath(number))
	}
	replays.Wait()
	v.heads = slices.DeleteFunc(v.heads, func(h *fresh) bool { return h == nil })
	if err := errors.Join(errs...); err != nil {
		return err
	}
	for _, path := range paths {
		s.discard(path)
	}
	return nil
}

// Close stops all work. Open scans and waiting writes fail with ErrClosed.
func (s *Store) Close() (err error) {
	s.closed.Do(func() {
		s.mu.Lock()
		s.end(ErrClosed)
		s.mu.Unlock()
		s.jobs.running.Wait()
		s.writing.Lock()
		defer s.writing.Unlock()
		s.committing.Lock()
		defer s.committing.Unlock()
		err = errors.Join(s.view.Load().close(), s.dirLock.Close())
	})
	return err
}

// err returns why the store can no longer be used, or nil.
func (s *Store) err() error { return context.Cause(s.life) }

// notice returns err, and ends the store's life if err reports damage.
func (s *Store) notice(err error) error {
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err() == nil {
		s.end(err)
		s.opts.Log.Error("the store is damaged", "error", err)
		if s.opts.OnCorrupt != nil {
			go s.opts.OnCorrupt(err)
		}
	}
	return err
}

// Meta returns what was last given to Format or SetMeta.
func (s *Store) Meta() []byte { return bytes.Clone(s.view.Load().meta) }

// SetMeta durably replaces the store's small metadata. Every write that returned
// before, Import included, is durable first.
func (s *Store) SetMeta(meta []byte) error {
	if h := s.view.Load().active(); h != nil {
		if err := h.log.Sync(s.life, h.promised.Load()); err != nil {
			return cmp.Or(s.err(), err)
		}
	}
	return s.commit(func(v *view) { v.meta = bytes.Clone(meta) })
}

// Sync makes durable all that a scan or Digests can have shown so far.
func (s *Store) Sync(ctx context.Context) error {
	if err := s.writing.Enter(ctx); err != nil {
		return err
	}
	h := s.view.Load().active()
	s.writing.Unlock()
	if err := s.err(); err != nil || h == nil {
		return err
	}
	return h.log.Sync(ctx, h.log.Status().Size)
}

// Digests describes the samples in each span of the given width, a multiple of
// digest.Minute, that starts from start to end. It leaves out empty spans and
// those that start before the Horizon. It reads no series: it costs a step for
// each day if width is whole days, and for each minute otherwise.
func (s *Store) Digests(start, end, width int64) ([]digest.Cell, error) {
	if width <= 0 || width%digest.Minute != 0 || width > series.MaxTime {
		return nil, fmt.Errorf("digests of width %d ms: not a whole number of minutes", width)
	}
	v, err := s.acquire()
	if err != nil {
		return nil, err
	}
	defer v.release()
	start, end = max(start, v.horizon), min(end, series.MaxTime)
	if start > end {
		return nil, nil
	}
	cells, err := digest.Collect(nil, v.digests(), width, start, end)
	return cells, s.notice(err)
}

// Stats describe a store.
type Stats struct {
	Segments, HeadSeries   int
	DiskBytes, MemoryBytes int64
	// Series is that of the largest layer, so the store may hold more.
	Series int64
	// MinTime is that of the oldest sample, or math.MaxInt64.
	MinTime int64
}

// Stats returns the store's present size. MemoryBytes is that of its heads.
func (s *Store) Stats() Stats {
	v := s.view.Load()
	stats := Stats{Segments: len(v.segments), MemoryBytes: v.headBytes(), MinTime: math.MaxInt64}
	for _, layer := range v.segments {
		stats.DiskBytes += layer.Size
		stats.Series, stats.MinTime = max(stats.Series, layer.Series), min(stats.MinTime, layer.MinTime)
	}
	for _, h := range v.heads {
		stats.HeadSeries += h.Len()
		stats.Series, stats.MinTime = max(stats.Series, int64(h.Len())), min(stats.MinTime, h.MinTime())
		stats.DiskBytes += h.log.Status().Size
	}
	return stats
}
