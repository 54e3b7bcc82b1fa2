package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

func identity(t *topology.Topology, node *topology.Node) store.Identity {
	return store.Identity{
		Cluster: t.Cluster, Shards: t.FirstShards(), Shard: node.Shard, Replica: node.Replica, ShardBy: t.ShardBy,
	}
}

func logOptions(fs vfs.FS, t *topology.Topology, node *topology.Node) wal.Options {
	owner := fmt.Sprintf("cluster %s shard %d replica %d", t.Cluster, node.Shard, node.Replica)
	return wal.Options{FS: fs, Dir: fs.PathJoin(node.DataDir, datadir.LogDir), Owner: owner}
}

// Init formats a node's disk for a new cluster. A disk that replaces a lost one
// must be left blank instead, so that the replica knows that it lost something.
func Init(t *topology.Topology, node *topology.Node) error {
	return format(vfs.Default, t, node, newestVersion)
}

func format(fs vfs.FS, t *topology.Topology, node *topology.Node, version uint64) error {
	dir, id, opts := fs.PathJoin(node.DataDir, datadir.StoreDir), identity(t, node), logOptions(fs, t, node)
	err := store.Format(fs, dir, id)
	if errors.Is(err, store.ErrLocked) {
		return fmt.Errorf("%w; stop the node first", err)
	}
	if errors.Is(err, os.ErrExist) && isEmptyStore(fs, dir, id) || err == nil {
		if isUnusedLog(opts) {
			state := raft.NewState(false)
			state.Version = version
			return cmp.Or(placer.Remove(fs, node.DataDir), wal.Create(opts, state))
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
		state.Base.Roster = raft.Roster{Index: index, Seat: fenced}
	}
	return wal.Create(logOptions(vfs.Default, t, node), state)
}

// mount opens the disk and begins a session on it.
func (r *Replica) mount(ctx context.Context) error { return r.mountWith(ctx, nil) }

var errStoreIsAhead = errors.New("the store has applied entries that the log does not show to be committed")

// mountWith is mount, with the store that the last session has left open, if there is one. That is then
// as if it had been opened anew, and had replayed the log at once. After a failure it is closed.
func (r *Replica) mountWith(ctx context.Context, kept *store.Store) error {
	// The store comes first: it holds the lock, and refuses another node's disk.
	s, err := newSession(ctx, r, kept)
	if err != nil {
		return err
	}
	opened := s.store.Load()
	log, contents, err := r.openLog()
	if err != nil {
		s.End(err)
		return errors.Join(err, opened.Close())
	}
	if kept != nil && kept.Applied() > contents.Commit {
		err = errStoreIsAhead
	} else {
		err = s.matchHistories(log, &contents)
	}
	if err != nil {
		s.End(err)
		if closeErr := errors.Join(log.Close(), opened.Close()); closeErr != nil || kept != nil { // only what is on disk may be set aside
			return errors.Join(err, closeErr)
		}
		return r.mountWithout(ctx, err)
	}
	if !contents.State.Lost {
		s.store.BoundSetAside(contents.Log.Last().Index)
	}
	s.noteUpgrade(contents)
	contents.State.Version = max(contents.State.Version, version4)
	s.begin(log, contents)
	r.session.Store(s)
	return nil
}

// mountWithout sets aside the half of the disk that does not fit the other, and mounts the rest.
func (r *Replica) mountWithout(ctx context.Context, mismatch error) error {
	into, folder := datadir.OverriddenDir, datadir.StoreDir
	switch {
	case errors.Is(mismatch, errOtherLog):
		into, folder = datadir.DamagedDir, datadir.LogDir // the map then judges the store
	case errors.Is(mismatch, disk.ErrCorrupt):
		into = datadir.DamagedDir
	case !errors.Is(mismatch, errOlderStore):
		return mismatch
	}
	r.cfg.Log.Error("a part of the disk is set aside", "folder", folder, "error", mismatch)
	if err := r.dir.SetAside(into, folder); err != nil {
		return err
	}
	return r.mount(ctx)
}

// IsUnused reports whether the disk is sound, and from before its shard had a map.
func (r *Replica) IsUnused() bool {
	v := r.session.Load().view.Load()
	return r.wasUnused || v.Version < raft.NamesNodes && v.Role != raft.Recovering
}

// remount is mount after a session that ended with cause.
func (r *Replica) remount(ctx context.Context, cause error) error {
	var givenUp []string
	switch {
	case errors.Is(cause, errGivenUp):
		r.dir.Discard(datadir.RefillDir) // it may be a copy of what was given up
		// The log goes last, since it shows the divergence again after a crash.
		givenUp = []string{datadir.StoreDir, datadir.LogDir}
	case errors.Is(cause, errLogGivenUp):
		givenUp = []string{datadir.LogDir}
	case errors.Is(cause, errStoreRecovered):
		if path := r.session.Load().recoveredStore(); path != "" {
			if err := r.dir.ReplaceStore(path); err != nil {
				return err
			}
		}
	}
	if err := r.dir.SetAside(datadir.OverriddenDir, givenUp...); err != nil {
		return err
	}
	return r.mount(ctx)
}

// openLog opens the log. One that is blank or cannot be opened becomes an empty one that knows that it is lost.
func (r *Replica) openLog() (log *wal.Log, contents wal.Contents, _ error) {
	opts := logOptions(r.cfg.fs, r.cfg.Nodes.Snapshot(), r.cfg.Self)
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
	blank := raft.NewState(true)
	blank.Frozen, r.frozenFor = r.frozenFor, 0
	if err = wal.Create(opts, blank); err == nil {
		err = open()
	}
	return log, contents, err
}

func (r *Replica) noteDamage(err error) {
	r.cfg.Log.Error("the disk is damaged, and will be mended from the peers", "error", err)
	r.damages.Add(1)
}

var errStoreRecovered = errors.New("the store that was set aside can be read again")

// recoveredStore returns the path of a store that was set aside, if it works again and no peer has one to copy.
func (s *session) recoveredStore() string {
	if v := s.view.Load(); v.lacksSource {
		return s.store.Recovered(v.needed, v.Leaps)
	}
	return ""
}

// probeIfIdle has an idle replica try its own disk, so that it falls silent if that hangs, and is fenced before a peer needs it.
// Any replica starts again from its disk if a file of its log is gone.
func (s *session) probeIfIdle() {
	if !s.Due(s.probedAt.Add(greetEvery)) {
		return
	}
	switch err := s.log.CheckNames(); {
	case err != nil:
		s.noteDamage(err)
		s.flush(closeFlushTimeout) // the store may soon have the only copy of its entries
		s.End(err)
	case s.recoveredStore() != "":
		s.End(errStoreRecovered)
	case s.syncedAt.After(s.probedAt): // it is not idle
		s.probedAt = s.syncedAt
		s.room.check()
		s.Due(s.probedAt.Add(greetEvery))
	default:
		s.probeDisk()
	}
}

// probeDisk syncs, since a device that hangs still takes writes into the page cache.
func (s *session) probeDisk() {
	s.probedAt = s.Now
	s.room.check()
	if err := s.log.Probe(); err != nil {
		s.End(err)
	}
}

// timeDisk is probeDisk, and counts as one of the log's syncs.
func (s *session) timeDisk() {
	began := time.Now()
	s.probeDisk()
	s.synced(began)
}
