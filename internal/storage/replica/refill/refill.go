// Package refill copies a peer's store in place of a replica's own, and lends the snapshots for that.
//
// A replica that needs entries which no log holds any more copies a snapshot of one peer's store.
// So what was deleted meanwhile is gone from it too. The peer keeps the entries after the snapshot.
//
// The old store may hold the last good copy of a range that is damaged on the peer. So it gives way only to a
// snapshot whose every byte has been checked, and supplies the peer's mend meanwhile. An empty store has nothing
// to lose: it takes any copy, knows which files of it are damaged, and mends those from the third replica.
//
// For example, a replica has applied entry 500, and its peers' logs begin at 9,000. [Refiller.Refill] copies the
// snapshot that a peer's [Lender] holds at entry 9,400, and the replica goes on from 9,401. An interrupted copy
// resumes.
package refill

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/peer"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// A failed refill is tried again after retryPause, or after fullPause if the disk had no room.
const retryPause, fullPause = 200 * time.Millisecond, 2 * time.Second

// ErrNoSource says that a refill had no peer to ask.
var ErrNoSource = errors.New("no peer's store can be copied")

// Config is what a Refiller needs. It needs no log, and no Raft node.
type Config struct {
	Store  *datadir.Store
	Peers  peer.Set
	Ledger *flow.Ledger
	Log    *slog.Logger
	// BatchBytes is the most that is asked for at once. Fetched counts what has come.
	BatchBytes int
	Fetched    *atomic.Int64
	Random     func() uint64

	// Guard runs an attempt with one peer, and may cancel it.
	Guard func(attempt func(context.Context) error) error
	// IsUrgent reports whether the shard waits for the copy. Any goroutine may call it.
	IsUrgent func() bool
	// Replicated returns the last entry that two other replicas are known to have.
	Replicated func() uint64
	// IsHeld reports whether a peer is known to have every write of the store that was set aside in a folder.
	IsHeld func(ctx context.Context, folder string, source int) bool
	// OnCopied is called with a complete copy, before that becomes the store.
	OnCopied func(ctx context.Context, dir string, source int) error
	// OnReplaced is called with the result of datadir.Store.Replace.
	OnReplaced func(error)
}

// A Refiller replaces a replica's store. It is for one goroutine, but any may call Progress.
type Refiller struct {
	cfg      Config
	dir      datadir.Dir
	progress atomic.Pointer[Progress]

	// copy is nil if nothing has been fetched.
	copy *partialCopy
	// damaged is the file of each peer's last snapshot that did not match its checksum, if one did not.
	damaged [raft.Size]tree.Extent
	// tidy says that the disk is known to hold no copy.
	tidy bool
}

// Progress says how far a copy is, in bytes. Its Size is 0 while an earlier copy is read again.
type Progress struct {
	Source     int
	Done, Size int64
}

// New returns a Refiller, which resumes any copy that it finds.
func New(cfg Config) *Refiller { return &Refiller{cfg: cfg, dir: cfg.Store.Dir} }

// Progress says how far the attempt under way has got. It is nil if there is none.
func (r *Refiller) Progress() *Progress { return r.progress.Load() }

// Refill makes one attempt with each peer that is worth it, for a store that has applied the entry needed.
// After a failure, the caller waits for Pause before it tries again.
func (r *Refiller) Refill(needed uint64) error {
	if r.copy == nil && !r.tidy {
		r.copy = findPartialCopy(r.cfg.Store)
	}
	sources := r.copy.order(r.cfg.Peers.Sources())
	if len(sources) == 0 {
		return ErrNoSource
	}
	var failures error
	for _, source := range sources {
		err := r.cfg.Guard(func(ctx context.Context) error { return r.from(ctx, source, needed) })
		r.progress.Store(nil)
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, fmt.Errorf("copying from %s: %w", r.cfg.Peers.Name(source), err))
		if r.copy.patience() > 0 {
			return r.copy.explainWait(failures)
		}
	}
	return failures
}

// Pause returns how long to wait after a Refill that has failed.
func Pause(failure error) time.Duration {
	if errors.Is(failure, store.ErrFull) {
		return fullPause
	}
	return retryPause
}

// MayHoldCopy reports whether there may be anything for DropCopy to delete.
func (r *Refiller) MayHoldCopy() bool { return !r.tidy }

// DropCopy deletes what has been copied.
func (r *Refiller) DropCopy() {
	r.dir.Discard(datadir.RefillDir)
	r.copy, r.tidy = nil, true
}

func (r *Refiller) from(ctx context.Context, source int, needed uint64) error {
	if err := r.cfg.Peers.Check(source); err != nil {
		return err
	}
	memory, err := r.cfg.Ledger.Await(ctx, flow.Background, int64(aheadBatches*r.cfg.BatchBytes))
	if err != nil {
		return err
	}
	defer memory.Release()
	resumes := r.copy != nil && r.copy.source == source
	if resumes { // before there is a snapshot, which the peer would drop meanwhile
		r.progress.Store(&Progress{Source: source, Done: r.copy.bytes})
		if err := r.copy.Resume(ctx); err != nil {
			return err
		}
	}
	from := &download{ctx: ctx, peers: r.cfg.Peers, source: source, isUrgent: r.cfg.IsUrgent, onFetch: r.noteFetch, request: request{
		ID: r.cfg.Random(), Needed: needed, Bytes: r.cfg.BatchBytes,
		Sound: r.cfg.Store.Load().Stats().Series > 0, Suspect: r.damaged[source].Size > 0, Damaged: r.damaged[source],
	}}
	r.damaged[source] = tree.Extent{}
	from.window = newWindow(r.cfg.BatchBytes)
	defer from.stop()
	if err := from.open(); err != nil {
		return err
	}
	if !resumes {
		r.DropCopy()
		r.copy, r.tidy = newPartialCopy(r.cfg.Store, source), false
	}
	r.cfg.Log.Info("refilling the store", "from", r.cfg.Peers.Name(source), "bytes", from.size, "kept", r.copy.bytes)

	err = r.copy.fill(from)
	if errors.Is(err, store.ErrFull) {
		err = errors.Join(err, r.makeRoom(from))
	}
	if damage, ok := errors.AsType[*store.DamagedCopyError](err); ok {
		r.damaged[source] = damage.File
	}
	if err != nil {
		return err
	}
	if err := r.cfg.OnCopied(ctx, r.copy.dir, source); err != nil {
		return err
	}
	err = r.replaceStore(r.copy.dir)
	r.DropCopy()
	if err == nil {
		r.cfg.Log.Info("refilled the store", "index", r.cfg.Store.Load().Applied())
	}
	return err
}

func (r *Refiller) noteFetch(bytes int, now Progress) {
	r.cfg.Fetched.Add(int64(bytes))
	r.progress.Store(&now)
}

func (r *Refiller) replaceStore(path string) error {
	err := r.cfg.Store.Replace(path)
	r.cfg.OnReplaced(err)
	return err
}

// makeRoom deletes a store that could not be opened, or else the one that is to be replaced.
// Either may hold the last good copy of something, so it first reads the peer's whole snapshot.
func (r *Refiller) makeRoom(from *download) error {
	setAside, kept := r.damagedStores(from)
	if len(setAside) == 0 && !r.storeIsInTheWay(from.size-r.copy.bytes) {
		if len(kept) > 0 {
			return fmt.Errorf("the folder %s may hold what the shard has lost, so only an operator may delete it to make room", kept[0])
		}
		return nil
	}
	if len(setAside) == 0 && r.cfg.Replicated() < r.cfg.Store.Load().Applied() {
		return errors.New("the old store stays, since one peer lacks some of it") // and the other's disk may go bad
	}
	from.stop()
	from.request.Whole, from.unread = len(setAside) > 0, nil // a store that is new or behind knows of no override of damage
	if err := r.copy.Verify(from.from); err != nil {
		return err
	}
	if len(setAside) > 0 {
		r.cfg.Log.Warn("the disk has no room for a copy, and the peer's store is whole, so one that was set aside goes", "folder", setAside[0])
		r.dir.Discard(setAside[0])
		return nil
	}
	r.cfg.Log.Warn("the disk has no room for two stores, and the peer's is whole, so the old one goes before the copy")
	return r.replaceStore("")
}

// damagedStores lists the stores that could not be opened: those that the source holds, and the others.
func (r *Refiller) damagedStores(from *download) (held, kept []string) {
	for _, folder := range r.dir.DamagedStores() {
		if r.cfg.IsHeld(from.ctx, folder, from.source) {
			held = append(held, folder)
		} else {
			kept = append(kept, folder)
		}
	}
	return held, kept
}

// storeIsInTheWay reports whether so many more bytes would fit the disk without the store.
func (r *Refiller) storeIsInTheWay(bytes int64) bool {
	stats := r.cfg.Store.Load().Stats()
	usage, err := r.dir.FS.GetDiskUsage(r.dir.Root)
	return err == nil && stats.Files > 0 && int64(usage.AvailBytes)+stats.DiskBytes > bytes
}
