package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// A replica that needs entries which no log holds any more copies a snapshot of one peer's store, in place of
// its own. So what was deleted meanwhile is gone from it too. The peer keeps the entries after the snapshot.
//
// The old store may hold the last good copy of a range that is damaged on the peer. So it gives way only to a
// snapshot whose every byte has been checked, and supplies the peer's mend meanwhile. An empty store has nothing
// to lose: it takes any copy, knows which files of it are damaged, and mends those from the third replica.
const refillPause = 200 * time.Millisecond

// refiller is what the applier's goroutine remembers from one attempt at a refill to the next.
type refiller struct {
	// copy is nil if nothing has been fetched.
	copy *partialCopy
	// damaged is the file of each peer's last snapshot that did not match its checksum, if one did not.
	damaged [raft.Size]tree.Extent
	// tidy says that the disk is known to hold no copy.
	tidy bool
}

// refill makes one attempt with each peer that is worth it. The loop asks again if that was not enough.
func (s *session) refill(needed uint64) {
	r, sources := &s.applier.refiller, s.view.Load().sources
	if r.copy == nil && !r.tidy {
		r.copy = findPartialCopy(s.cfg.fs, s.path(refillDir), identity(s.cfg.Topology, s.cfg.Self))
	}
	var failures error
	for _, peer := range r.copy.order(slices.DeleteFunc(sources[:], func(peer int) bool { return peer == raft.None })) {
		err := s.borrow(&s.applier.borrower, func(ctx context.Context) error { return s.refillFrom(ctx, peer, needed) })
		s.refilling.Store(nil)
		if err == nil {
			s.applier.failure.Store(nil)
			return
		}
		failures = errors.Join(failures, fmt.Errorf("copying from %s: %w", s.name(peer), err))
		if r.copy.patience() > 0 {
			failures = r.copy.explainWait(failures)
			break
		}
	}
	if failures != nil && s.ctx.Err() == nil && s.applier.failure.Swap(&failures) == nil {
		s.cfg.Log.Warn("a refill has failed, and will be tried again", "error", failures)
	}
	pause := refillPause
	if errors.Is(failures, store.ErrFull) {
		pause = maxPause
	}
	timing.Sleep(s.ctx, pause)
}

// dropCopy deletes what has been copied.
func (s *session) dropCopy() {
	s.discard(refillDir)
	s.applier.refiller.copy, s.applier.refiller.tidy = nil, true
}

// dropNeedlessCopy deletes what a refill has left, if the replica has caught up without it.
func (s *session) dropNeedlessCopy() {
	if !s.applier.refiller.tidy && s.Ready() {
		s.dropCopy()
	}
}

func (s *session) refillFrom(ctx context.Context, peer int, needed uint64) error {
	if err := (peerStore{s, peer}).check(); err != nil {
		return err
	}
	memory, err := s.cfg.Ledger.Await(ctx, flow.Background, int64(s.cfg.limits.batchBytes))
	if err != nil {
		return err
	}
	defer memory.Release()
	r := &s.applier.refiller
	resumes := r.copy != nil && r.copy.source == peer
	if resumes { // before there is a snapshot, which the peer would drop meanwhile
		s.refilling.Store(&refillProgress{peer: peer, done: r.copy.bytes})
		if err := r.copy.Resume(ctx); err != nil {
			return err
		}
	}
	from := &download{ctx: ctx, session: s, peer: peer, request: snapshotRequest{
		ID: s.cfg.random(), Needed: needed, Bytes: s.cfg.limits.batchBytes,
		Sound: s.store.Load().Stats().Series > 0, Suspect: r.damaged[peer].Size > 0, Damaged: r.damaged[peer],
	}}
	r.damaged[peer] = tree.Extent{}
	if err := from.fetch(); err != nil {
		return err
	}
	if !resumes {
		s.dropCopy()
		r.copy, r.tidy = newPartialCopy(s.cfg.fs, s.path(refillDir), identity(s.cfg.Topology, s.cfg.Self), peer), false
	}
	s.cfg.Log.Info("refilling the store", "from", s.name(peer), "bytes", from.size, "kept", r.copy.bytes)

	err = r.copy.fill(from)
	if errors.Is(err, store.ErrFull) {
		err = errors.Join(err, s.makeRoom(from))
	}
	if damage, ok := errors.AsType[*store.DamagedCopyError](err); ok {
		r.damaged[peer] = damage.File
	}
	if err != nil {
		return err
	}
	s.markCopy(r.copy)
	s.replaceStore(func() error { return s.cfg.fs.Rename(r.copy.dir, s.path(storeDir)) })
	s.dropCopy()
	s.cfg.Log.Info("refilled the store", "index", s.store.Load().Applied())
	return s.ctx.Err()
}

// makeRoom deletes a store that could not be opened, or else the one that is to be replaced.
// Either may hold the last good copy of something, so it first reads the peer's whole snapshot.
func (s *session) makeRoom(from *download) error {
	setAside := s.damagedStores()
	if len(setAside) == 0 && !s.storeIsInTheWay(from.size-s.applier.refiller.copy.bytes) {
		return nil
	}
	if len(setAside) == 0 && s.view.Load().bothCommit < s.store.Load().Applied() {
		return errors.New("the old store stays, since one peer lacks some of it") // and the other's disk may go bad
	}
	from.request.Whole, from.unread = len(setAside) > 0, nil // a store that is new or behind knows of no override of damage
	if err := s.applier.refiller.copy.Verify(from.from); err != nil {
		return err
	}
	if len(setAside) > 0 {
		s.cfg.Log.Warn("the disk has no room for a copy, and the peer's store is whole, so one that was set aside goes", "folder", setAside[0])
		s.discard(setAside[0])
		return nil
	}
	s.cfg.Log.Warn("the disk has no room for two stores, and the peer's is whole, so the old one goes before the copy")
	s.replaceStore(func() error { return nil })
	return nil
}

// damagedStores lists the stores in damagedDir. After an override they may hold what no peer has, so they don't count.
func (s *session) damagedStores() (folders []string) {
	names, _ := s.cfg.fs.List(s.path(damagedDir)) // usually there is no such folder
	for _, name := range names {
		if strings.HasPrefix(name, storeDir) && !s.hasHadOverride() {
			folders = append(folders, s.cfg.fs.PathJoin(damagedDir, name))
		}
	}
	return folders
}

// storeIsInTheWay reports whether so many more bytes would fit the disk without the store.
func (s *session) storeIsInTheWay(bytes int64) bool {
	stats := s.store.Load().Stats()
	usage, err := s.cfg.fs.GetDiskUsage(s.cfg.Self.DataDir)
	return err == nil && stats.Files > 0 && int64(usage.AvailBytes)+stats.DiskBytes > bytes
}

// replaceStore deletes the store, and opens what install puts in its place. A failure ends the session.
func (s *session) replaceStore(install func() error) {
	hadDamage := s.store.Load().Stats().DamagedFiles > 0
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
	s.recallLoss()
	s.forgetRefused()
	if hadDamage || opened.Stats().DamagedFiles > 0 {
		s.mending.unrecorded.Store(true)
	}
	// Damage that the store reported as it opened may have been looked for in the old one.
	s.mending.wanted.Store(true)
	s.wakeLoop()
	flow.Signal(s.mending.hurry)
}
