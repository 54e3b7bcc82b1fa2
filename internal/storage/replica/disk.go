package replica

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

func identity(t *topology.Topology, node *topology.Node) store.Identity {
	return store.Identity{
		Cluster: t.Cluster, Shards: t.Shards, Shard: node.Shard, Replica: node.Replica, ShardBy: t.ShardBy,
	}
}

func logOptions(fs vfs.FS, t *topology.Topology, node *topology.Node) wal.Options {
	owner := fmt.Sprintf("cluster %s shard %d replica %d", t.Cluster, node.Shard, node.Replica)
	return wal.Options{FS: fs, Dir: fs.PathJoin(node.DataDir, datadir.LogDir), Owner: owner}
}

// Init formats a node's disk for a new cluster. A disk that replaces a lost one
// must be left blank instead, so that the replica knows that it lost something.
func Init(t *topology.Topology, node *topology.Node) error { return format(vfs.Default, t, node) }

func format(fs vfs.FS, t *topology.Topology, node *topology.Node) error {
	dir, id, opts := fs.PathJoin(node.DataDir, datadir.StoreDir), identity(t, node), logOptions(fs, t, node)
	err := store.Format(fs, dir, id)
	if errors.Is(err, store.ErrLocked) {
		return fmt.Errorf("%w; stop the node first", err)
	}
	if errors.Is(err, os.ErrExist) && isEmptyStore(fs, dir, id) || err == nil {
		if isUnusedLog(opts) {
			return wal.Create(opts, raft.NewState(false))
		}
		return fmt.Errorf("%s holds a log: %w", opts.Dir, os.ErrExist)
	}
	return err
}

// A node that is started before Init makes itself an empty store, and an empty log that is lost.

func isEmptyStore(fs vfs.FS, dir string, id store.Identity) bool {
	opened, err := store.Open(dir, id, store.Options{FS: fs})
	return err == nil && opened.Close() == nil && opened.Applied() == 0
}

func isUnusedLog(opts wal.Options) bool {
	if _, err := opts.FS.Stat(opts.Dir); errors.Is(err, os.ErrNotExist) {
		return true
	}
	log, contents, err := wal.Open(opts)
	return err == nil && log.Close() == nil && contents.State.Lost && contents.Log.Last().Index == 0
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
	// The store comes first: it holds the lock, and refuses another node's disk.
	s, err := newSession(ctx, r)
	if err != nil {
		return err
	}
	opened := s.store.Load()
	log, contents, err := r.openLog()
	if err != nil {
		s.end(err)
		return errors.Join(err, opened.Close())
	}
	eras, err := r.checkEra(opened, log, contents)
	if err != nil {
		s.end(err)
		if closeErr := errors.Join(log.Close(), opened.Close()); closeErr != nil || !errors.Is(err, errOverridden) {
			return errors.Join(err, closeErr)
		}
		r.cfg.Log.Error("the store is set aside", "error", err)
		if err := r.dir.SetAside(datadir.OverriddenDir, datadir.StoreDir); err != nil {
			return err
		}
		return r.mount(ctx)
	}
	s.begin(eras, log, contents)
	r.session.Store(s)
	return nil
}

// remount is mount after a session that ended with cause.
func (r *Replica) remount(ctx context.Context, cause error) error {
	if errors.Is(cause, errOverridden) {
		r.dir.Discard(datadir.RefillDir) // it may be a copy of what was given up
		// The log goes last, since it shows the divergence again after a crash.
		if err := r.dir.SetAside(datadir.OverriddenDir, datadir.StoreDir, datadir.LogDir); err != nil {
			return err
		}
	}
	return r.mount(ctx)
}

// openLog opens the log. One that is blank or cannot be opened becomes an empty one that knows that it is lost.
func (r *Replica) openLog() (log *wal.Log, contents wal.Contents, _ error) {
	opts := logOptions(r.cfg.fs, r.cfg.Topology, r.cfg.Self)
	opts.SegmentBytes, opts.HeldBackBytes = r.cfg.limits.segmentBytes, r.cfg.limits.heldBackBytes
	open := func() (err error) {
		log, contents, err = wal.Open(opts)
		return err
	}
	err := datadir.Persistently(open)
	if errors.Is(err, disk.ErrCorrupt) {
		r.noteDamage(err)
		opts.SalvageDir = r.dir.Path(datadir.DamagedDir)
		err = open()
	}
	if !errors.Is(err, disk.ErrCorrupt) && !errors.Is(err, wal.ErrBlank) {
		return log, contents, err
	}
	if err := r.dir.SetAside(datadir.DamagedDir, datadir.LogDir); err != nil {
		return nil, wal.Contents{}, err
	}
	if err = wal.Create(opts, raft.NewState(true)); err == nil {
		err = open()
	}
	return log, contents, err
}

func (r *Replica) noteDamage(err error) {
	r.cfg.Log.Error("the disk is damaged, and will be mended from the peers", "error", err)
	r.damages.Add(1)
}
