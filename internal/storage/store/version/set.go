package version

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/budget"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// Options configure a Set. Only Log and Budget are required.
type Options struct {
	Log    *slog.Logger
	Budget budget.Budget
	// Archive reads the chunks of stubs.
	Archive *remote.Client
	// Version3 reports whether all replicas of the shard know that format.
	Version3 func() bool
	// Replicated returns the last entry that both peers are known to have.
	Replicated func() uint64
	// OnCommit follows each commit. OnDamage hears of each damaged table or segment, and OnExcerptDamage of excerpts.
	OnCommit        func()
	OnDamage        func(error)
	OnExcerptDamage func()
}

// A Set owns a store's folder and the sequence of its views. It is safe for concurrent use.
type Set struct {
	Folder
	ID       Identity
	Log      *slog.Logger
	Budget   budget.Budget
	Hasher   series.Hasher
	Archive  *remote.Client
	opts     Options
	dirLock  io.Closer
	Reserve  *Reserve
	debris   debris
	LastFile atomic.Int64 // the last number given to a file
	LastRoom atomic.Int64 // what SpareRoom has last found

	Life context.Context // ends with ErrClosed
	end  context.CancelCauseFunc

	view atomic.Pointer[View] // replaced under mu

	// Committing is taken before mu.
	Committing disk.Gate
	namedReach uint64 // under committing
	mu         sync.Mutex
}

// Open locks a folder, and opens the files that its manifest names. A file that is
// missing or cut short counts as damage, and does not fail Open.
func Open(f Folder, id Identity, opts Options) (*Set, error) {
	s := newSet(f, id, opts)
	_, formatted, err := s.List()
	if err != nil {
		return nil, err
	}
	if !formatted {
		return nil, fmt.Errorf("%w: %s", ErrUnformatted, s.Dir)
	}
	s.dirLock, err = s.lock()
	if err != nil {
		return nil, err
	}
	c, err := s.loadCheckpoint()
	if err != nil {
		return nil, errors.Join(err, s.dirLock.Close())
	}
	s.start(c)
	for f := range c.FilesAndExcerpts {
		if f.openErr != nil {
			s.ReportDamage(f, f.openErr)
		} else if f.Suspect || f.Sequential().Size != f.Extent.Size {
			s.ReportDamage(f, disk.Corrupt(f.Disk.Path, "it is missing, cut short or copied from a damaged one"))
		}
	}
	s.Reserve.open(&Manifest{id, c.Contents}) // a copy comes without it
	return s, nil
}

// OpenReadOnly is Open for a set that never commits. It takes no lock, and leaves the folder as it is.
// In place of Close, the caller releases the current view.
func OpenReadOnly(f Folder, id Identity, opts Options) (*Set, error) {
	s := newSet(f, id, opts)
	c, err := s.loadContents()
	if err == nil {
		err = s.openFiles(c)
	}
	if err != nil {
		return nil, err
	}
	s.start(newCheckpoint(*c))
	return s, nil
}

func newSet(f Folder, id Identity, opts Options) *Set {
	return &Set{
		Folder: f, ID: id, Log: opts.Log, Budget: opts.Budget, Hasher: series.NewHasher(id.Cluster), Archive: opts.Archive,
		opts: opts, Reserve: NewReserve(f), Committing: disk.NewGate(),
	}
}

// start publishes the first view.
func (s *Set) start(c *Checkpoint) {
	s.Life, s.end = context.WithCancelCause(context.Background())
	v := &View{Checkpoint: c, Active: NewMemtable(c.State, head.New(0)), Latest: c.State}
	v.gatherTombstones()
	v.gatherSegments()
	s.view.Store(v)
}

// Stop ends the set's life. No view can be acquired and no commit can begin afterwards.
func (s *Set) Stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end(ErrClosed)
}

// Close follows stop. It waits for a commit that is under way, and unlocks the folder.
func (s *Set) Close() error {
	s.Committing.Lock()
	defer s.Committing.Unlock()
	s.Current().Release()
	return s.dirLock.Close()
}

// Current returns the latest view. Its files may be closed at any time, so use acquire to read them.
func (s *Set) Current() *View { return s.view.Load() }

// NextFileNumber returns a number that no file has.
func (s *Set) NextFileNumber() int64 { return s.LastFile.Add(1) }

// Err returns ErrClosed, or nil.
func (s *Set) Err() error { return context.Cause(s.Life) }

// Stopped is Store.err for a loop that asks at every turn.
func (s *Set) Stopped() error {
	if s.Life.Err() == nil {
		return nil
	}
	return s.Err()
}

// Create starts a new file.
func (s *Set) Create(suffix string, bufferBytes int) (number int64, out *tree.Output, err error) {
	number = s.NextFileNumber()
	out, err = tree.Create(s.Reserve.Outputs(), s.FilePath(number, suffix), bufferBytes)
	return number, out, err
}

// Acquire returns the current view, whose files stay open until its release.
func (s *Set) Acquire() (*View, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.Err(); err != nil {
		return nil, err
	}
	v := s.Current()
	v.Users.Add(1)
	return v, nil
}

// Publish replaces the view with a changed copy.
func (s *Set) Publish(change func(*View)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.Current()
	v := *old
	change(&v)
	v.gatherTombstones()
	v.gatherSegments()
	if !old.Latest.IsUnswept() || old.Latest.Swept != v.Latest.Swept {
		v.UnsweptSince = time.Now()
	}
	s.view.Store(&v)
}

// OpenArchive returns a reader for a job, or for a scan that has no batch. It holds what a local one reads ahead.
func (s *Set) OpenArchive() remote.Reader { return s.Archive.Sequence(s.Life, ReadAheadBytes) }

// The failures of Open, and that of any call after stop.
var (
	ErrUnformatted = errors.New("the disk is blank")
	ErrWrongDisk   = errors.New("the disk belongs to another node")
	ErrOlderFormat = errors.New("the disk was written by an older version of Sluice")
	ErrNewerFormat = errors.New("the disk was written by a newer version of Sluice")
	ErrLocked      = errors.New("the disk is in use by another process")
	ErrClosed      = errors.New("the store is closed")
)
