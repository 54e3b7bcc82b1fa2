package replica

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"math"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A replica that needs entries which no log holds any more copies a snapshot of one peer's store, in place of
// its own. So what was deleted meanwhile is gone from it too. The peer keeps the entries after the snapshot.
//
// The old store may hold the last sound copy of a range that is damaged on the peer. So it gives way only to a
// copy without damage. An empty store has nothing to lose: it takes any copy, and mends it from the third replica.
const (
	// snapshotTimeout bounds a call, which may have to wait for a flush. A snapshot unread for that long is dropped.
	snapshotTimeout = 30 * time.Second
	refillPause     = 200 * time.Millisecond
	// sizeBytes precede the data in each reply, and hold the size of the whole snapshot.
	sizeBytes = 8
)

// A snapshotRequest asks for part of a snapshot. The first with a new ID makes one, which must reach Needed.
type snapshotRequest struct {
	ID, Needed uint64
	// Sound refuses a snapshot with known damage. Suspect says that the last copy had damage, so a scrub is due.
	Sound, Suspect bool
	Offset         int64
	Bytes          int
}

var errDamagedCopy = errors.New("the copy of a peer's store is damaged")

// refill tries each peer once. The loop asks again if that was not enough.
func (s *session) refill(needed uint64) {
	var failures error
	for _, peer := range s.view.Load().sources {
		if peer == raft.None {
			continue
		}
		err := s.refillFrom(peer, needed)
		s.refilling.Store(nil)
		s.applier.suspects[peer] = errors.Is(err, errDamagedCopy)
		if err == nil {
			s.applier.failure.Store(nil)
			return
		}
		s.discard(refillDir)
		failures = errors.Join(failures, err)
	}
	if failures != nil && s.ctx.Err() == nil && s.applier.failure.Swap(&failures) == nil {
		s.cfg.Log.Warn("a refill has failed, and will be tried again", "error", failures)
	}
	pause := refillPause
	if errors.Is(failures, store.ErrFull) {
		s.makeRoom()
		pause = maxPause
	}
	sleep(s.ctx, pause)
}

// makeRoom deletes what was set aside. If there is no such thing, it gives up the store that is to be replaced.
func (s *session) makeRoom() {
	for _, folder := range []string{damagedDir, overriddenDir} {
		if _, err := s.cfg.fs.Stat(s.path(folder)); err == nil {
			s.discard(folder)
			return
		}
	}
	// Unless the store's space would do, giving it up gains nothing.
	stats := s.store.Load().Stats()
	usage, err := s.cfg.fs.GetDiskUsage(s.cfg.Self.DataDir)
	if err == nil && stats.Files > 0 && int64(usage.AvailBytes)+stats.DiskBytes > s.applier.copyBytes {
		s.cfg.Log.Warn("the disk has no room for two stores, so the old one goes before the copy")
		s.replaceStore(func() error { return nil })
	}
}

func (s *session) refillFrom(peer int, needed uint64) error {
	memory, err := s.cfg.Ledger.Await(s.ctx, flow.Background, int64(s.cfg.limits.batchBytes))
	if err != nil {
		return err
	}
	defer memory.Release()
	from := &download{session: s, peer: peer, request: snapshotRequest{
		ID: s.cfg.random(), Needed: needed, Bytes: s.cfg.limits.batchBytes,
		Sound: s.store.Load().Stats().Series > 0, Suspect: s.applier.suspects[peer],
	}}
	if err := from.fetch(); err != nil {
		return err
	}
	s.applier.copyBytes = from.size
	s.cfg.Log.Info("refilling the store", "from", s.name(peer), "bytes", from.size)

	fs, id := s.cfg.fs, identity(s.cfg.Topology, s.cfg.Self)
	if err := store.Restore(fs, s.path(refillDir), id, from); err != nil {
		return err
	}
	copied, err := store.Open(s.path(refillDir), id, store.Options{FS: fs, Memory: s.cfg.Memory / logShare})
	if err != nil {
		return err
	}
	damaged := copied.Stats().DamagedFiles > 0
	if err := copied.Close(); err != nil {
		return err
	}
	if damaged && from.request.Sound {
		return errDamagedCopy
	}
	s.replaceStore(func() error { return fs.Rename(s.path(refillDir), s.path(storeDir)) })
	s.cfg.Log.Info("refilled the store", "index", s.store.Load().Applied())
	return s.ctx.Err()
}

// replaceStore deletes the store, and opens what install puts in its place. A failure ends the session.
func (s *session) replaceStore(install func() error) {
	_ = s.store.Load().Close() // it is about to be deleted
	fs, dir := s.cfg.fs, s.path(storeDir)
	for _, step := range []func() error{
		func() error { return store.Wipe(fs, dir) },
		func() error { return fs.RemoveAll(dir) },
		install,
		func() error { return disk.SyncDir(fs, s.cfg.Self.DataDir) },
	} {
		if err := step(); err != nil {
			s.end(err)
			return
		}
	}
	opened, err := s.openStore()
	if err != nil {
		s.end(err)
		return
	}
	s.store.Store(opened)
	flow.Signal(s.mending.hurry)
}

// A download reads a peer's snapshot.
type download struct {
	*session
	peer    int
	request snapshotRequest
	size    int64
	unread  []byte
}

// A refillProgress says how far a download is.
type refillProgress struct {
	peer       int
	done, size int64
}

func (d *download) Read(p []byte) (int, error) {
	if len(d.unread) == 0 {
		if d.request.Offset >= d.size {
			return 0, io.EOF
		}
		if err := d.fetch(); err != nil {
			return 0, err
		}
	}
	n := copy(p, d.unread)
	d.unread = d.unread[n:]
	return n, nil
}

func (d *download) fetch() error {
	request, err := json.Marshal(d.request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(d.ctx, snapshotTimeout)
	defer cancel()
	reply, err := d.cfg.Network.Call(ctx, d.nodes[d.peer], wire.Snapshot, request)
	for fault.Is(err, fault.MemoryBudget) && sleep(ctx, refillPause) {
		reply, err = d.cfg.Network.Call(ctx, d.nodes[d.peer], wire.Snapshot, request)
	}
	if err != nil {
		return err
	}
	if len(reply) <= sizeBytes {
		return fault.New(fault.Internal, "%s sent an empty part of a snapshot", d.name(d.peer))
	}
	d.size, d.unread = int64(binary.LittleEndian.Uint64(reply)), reply[sizeBytes:]
	d.request.Offset += int64(len(d.unread))
	d.fetchedBytes.Add(int64(len(d.unread)))
	d.refilling.Store(&refillProgress{d.peer, d.request.Offset, d.size})
	return nil
}

// snapshots holds the one that each peer is reading.
type snapshots struct {
	mu     sync.Mutex
	lent   [raft.Size]loan
	closed bool
}

type loan struct {
	*store.Snapshot
	id   uint64
	used time.Time
}

func (s *session) answerSnapshot(ctx context.Context, from int, encoded []byte) ([]byte, error) {
	var req snapshotRequest
	if err := json.Unmarshal(encoded, &req); err != nil || req.Offset < 0 || req.Bytes <= 0 {
		return nil, fault.New(fault.BadRequest, "malformed request for a snapshot")
	}
	req.Bytes = min(req.Bytes, s.cfg.limits.batchBytes)
	memory, err := s.cfg.Ledger.Await(ctx, flow.Background, int64(req.Bytes))
	if err != nil {
		return nil, err
	}
	defer memory.Release()
	if req.Offset == 0 {
		if err := s.lendSnapshot(ctx, from, req); err != nil {
			return nil, fault.New(fault.Unavailable, "no snapshot: %v", err)
		}
	}
	snapshot := s.snapshots.use(from, req.ID)
	if snapshot == nil || req.Offset >= snapshot.Size {
		return nil, fault.New(fault.Unavailable, "the snapshot is no longer kept")
	}
	reply := make([]byte, sizeBytes+min(int64(req.Bytes), snapshot.Size-req.Offset))
	binary.LittleEndian.PutUint64(reply, uint64(snapshot.Size))
	if n, err := snapshot.ReadAt(reply[sizeBytes:], req.Offset); n < len(reply)-sizeBytes {
		return nil, fault.New(fault.Unavailable, "reading a snapshot: %v", err)
	}
	return reply, nil
}

func (s *session) lendSnapshot(ctx context.Context, to int, req snapshotRequest) error {
	source := s.store.Load()
	switch {
	case source.Applied() < req.Needed:
		return errors.New("this replica is behind too")
	case req.Sound && source.Stats().DamagedFiles > 0:
		return errors.New("this replica's store is damaged")
	case req.Suspect:
		flow.Signal(s.mending.hurry)
		return errors.New("this replica checks its store first")
	}
	if source.Durable() < req.Needed {
		if err := source.Flush(ctx); err != nil {
			return err
		}
	}
	snapshot, err := source.Snapshot()
	if err != nil {
		return err
	}
	s.snapshots.set(to, loan{snapshot, req.ID, time.Now()})
	return nil
}

func (s *snapshots) set(peer int, next loan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		next.Close()
		return
	}
	s.drop(peer)
	s.lent[peer] = next
}

// drop needs s.mu.
func (s *snapshots) drop(peer int) {
	if s.lent[peer].Snapshot != nil {
		s.lent[peer].Close()
	}
	s.lent[peer] = loan{}
}

func (s *snapshots) use(peer int, id uint64) *store.Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lent[peer].id != id {
		return nil
	}
	s.lent[peer].used = time.Now()
	return s.lent[peer].Snapshot
}

// pinned drops the snapshots that are no longer read, and returns the lowest index of the others.
func (s *snapshots) pinned(now time.Time) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	lowest := uint64(math.MaxUint64)
	for peer, l := range s.lent {
		switch {
		case l.Snapshot == nil:
		case now.Sub(l.used) > snapshotTimeout:
			s.drop(peer)
		default:
			lowest = min(lowest, l.Index)
		}
	}
	return lowest
}

func (s *snapshots) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	for peer := range s.lent {
		s.drop(peer)
	}
}
