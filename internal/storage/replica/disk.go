package replica

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// The folders in a node's data folder.
const (
	storeDir = "store"
	logDir   = "log"
	// refillDir receives a copy of a peer's store, which then takes the place of storeDir.
	refillDir = "refill"
	// damagedDir keeps a store that could not be opened, until the peers have replaced it.
	damagedDir = "damaged"
	// overriddenDir keeps the store and the log of a replica that its shard went on without, for an operator.
	overriddenDir = "overridden"
)

var errDiverged = errors.New("after an override, the shard has gone on without what this disk holds")

func identity(t *topology.Topology, node *topology.Node) store.Identity {
	return store.Identity{Cluster: t.Cluster, Shards: t.Shards, Shard: node.Shard, Replica: node.Replica}
}

func logOptions(fs vfs.FS, t *topology.Topology, node *topology.Node) wal.Options {
	owner := fmt.Sprintf("cluster %s shard %d replica %d", t.Cluster, node.Shard, node.Replica)
	return wal.Options{FS: fs, Dir: fs.PathJoin(node.DataDir, logDir), Owner: owner}
}

// Init formats a node's disk for a new cluster. A disk that replaces a lost one
// must be left blank instead, so that the replica knows that it lost something.
func Init(t *topology.Topology, node *topology.Node) error { return format(vfs.Default, t, node) }

func format(fs vfs.FS, t *topology.Topology, node *topology.Node) error {
	if err := store.Format(fs, fs.PathJoin(node.DataDir, storeDir), identity(t, node)); err != nil {
		return err
	}
	return wal.Create(logOptions(fs, t, node), raft.NewState(false))
}

// Adopt makes the log of a node whose store was filled by other means, up to index, and equally on its peers.
// fenced is a replica that has taken no part, or -1. Adopt may be repeated until the replica is first opened.
func Adopt(t *topology.Topology, node *topology.Node, index uint64, fenced int) error {
	state := raft.NewState(false)
	state.Term = 1
	state.Base.Position = raft.Position{Term: 1, Index: index}
	if fenced != raft.None {
		state.Base.LastFence = raft.FenceEntry{Index: index, Replica: fenced}
	}
	return wal.Create(logOptions(vfs.Default, t, node), state)
}

// mount opens the disk and begins a session on it.
func (r *Replica) mount(ctx context.Context) error {
	s := newSession(ctx, r)
	// The store comes first: it holds the lock, and refuses another node's disk.
	opened, err := s.openStore()
	if err != nil {
		s.end(err)
		return err
	}
	r.discard(refillDir)
	log, contents, err := r.openLog()
	if err != nil {
		s.end(err)
		return errors.Join(err, opened.Close())
	}
	s.begin(opened, log, contents)
	r.session.Store(s)
	return nil
}

// remount is mount after a session that ended with cause.
func (r *Replica) remount(ctx context.Context, cause error) error {
	if errors.Is(cause, errDiverged) {
		// The log goes last, since it shows the divergence again after a crash.
		if err := r.setAside(overriddenDir, storeDir, logDir); err != nil {
			return err
		}
	}
	return r.mount(ctx)
}

// openStore opens the store. One that is blank or cannot be opened becomes an empty one, which the log or a peer fills.
func (s *session) openStore() (*store.Store, error) {
	cfg := &s.cfg
	id := identity(cfg.Topology, cfg.Self)
	open := func() (*store.Store, error) {
		return store.Open(s.path(storeDir), id, store.Options{
			FS: cfg.fs, Memory: cfg.Memory - cfg.Memory/logShare, Log: cfg.Log,
			OnDurable: s.wakeLoop, OnDamage: s.onDamage,
		})
	}
	opened, err := open()
	switch {
	case errors.Is(err, store.ErrCorrupt):
		s.noteDamage(err)
		if err := s.setAside(damagedDir, storeDir); err != nil {
			return nil, err
		}
	case !errors.Is(err, store.ErrUnformatted):
		return opened, err
	}
	if err := store.Wipe(cfg.fs, s.path(storeDir)); err != nil { // its removal may have been cut short
		return nil, err
	}
	if err := store.Format(cfg.fs, s.path(storeDir), id); err != nil {
		return nil, err
	}
	return open()
}

// openLog opens the log. One that is blank or cannot be opened becomes an empty one that knows that it is lost.
func (r *Replica) openLog() (*wal.Log, wal.Contents, error) {
	opts := logOptions(r.cfg.fs, r.cfg.Topology, r.cfg.Self)
	opts.SegmentBytes, opts.HeldBackBytes = r.cfg.limits.segmentBytes, r.cfg.limits.heldBackBytes
	log, contents, err := wal.Open(opts)
	if contents.Damaged {
		r.noteDamage(errors.New("saved entries are missing from the log"))
	}
	switch {
	case errors.Is(err, disk.ErrCorrupt):
		r.noteDamage(err)
	case !errors.Is(err, wal.ErrBlank):
		return log, contents, err
	}
	if err := wal.Create(opts, raft.NewState(true)); err != nil {
		return nil, wal.Contents{}, err
	}
	return wal.Open(opts)
}

func (r *Replica) noteDamage(err error) {
	r.cfg.Log.Error("the disk is damaged, and will be mended from the peers", "error", err)
	r.damages.Add(1)
}

// setAside moves folders into another, in place of any of their names that are there.
func (r *Replica) setAside(into string, folders ...string) error {
	fs := r.cfg.fs
	if err := disk.MakeDir(fs, r.path(into)); err != nil {
		return err
	}
	for _, folder := range folders {
		if _, err := fs.Stat(r.path(folder)); errors.Is(err, os.ErrNotExist) {
			continue
		}
		target := fs.PathJoin(r.path(into), folder)
		if err := fs.RemoveAll(target); err != nil {
			return err
		}
		if err := fs.Rename(r.path(folder), target); err != nil {
			return err
		}
		if err := errors.Join(disk.SyncDir(fs, r.path(into)), disk.SyncDir(fs, r.cfg.Self.DataDir)); err != nil {
			return err
		}
	}
	return nil
}

// discard deletes a folder that was set aside.
func (r *Replica) discard(folder string) {
	if err := r.cfg.fs.RemoveAll(r.path(folder)); err != nil {
		r.cfg.Log.Warn("a folder that was set aside cannot be deleted", "error", err)
	}
}

func (r *Replica) path(name string) string { return r.cfg.fs.PathJoin(r.cfg.Self.DataDir, name) }
