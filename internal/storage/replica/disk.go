package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/quorum"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// The folders in a node's data folder. A damaged store is set aside, not deleted,
// until the peers have replaced it, or its space is needed for that.
const (
	storeDir   = "store"
	damagedDir = "damaged"
)

const metaFormat = 1

// meta is the replica's own record in the store.
type meta struct {
	Format int `json:"format"`
	quorum.State
}

func encodeMeta(state quorum.State) []byte {
	encoded, _ := json.Marshal(meta{metaFormat, state}) // numbers always marshal
	return encoded
}

func parseMeta(encoded []byte) (quorum.State, error) {
	var m meta
	switch err := json.Unmarshal(encoded, &m); {
	case m.Format > metaFormat:
		return m.State, store.ErrNewerFormat
	case err != nil || m.Format < 1 || len(m.Own) == 0:
		return m.State, fmt.Errorf("%w: the replica's record is unreadable", store.ErrCorrupt)
	}
	return m.State, nil
}

func identity(t *topology.Topology, node *topology.Node) store.Identity {
	return store.Identity{Cluster: t.Cluster, Shards: t.Shards, Shard: node.Shard, Replica: node.Replica}
}

// Init formats a node's disk for a new cluster. A disk that replaces a lost one
// must be left blank instead, so that the replica knows that it lost something.
func Init(t *topology.Topology, node *topology.Node) error {
	return format(vfs.Default, t, node, false)
}

func format(fs vfs.FS, t *topology.Topology, node *topology.Node, lost bool) error {
	return store.Format(fs, fs.PathJoin(node.DataDir, storeDir), identity(t, node), encodeMeta(quorum.NewState(lost)))
}

// A disk is an open store, until it is found damaged.
type disk struct {
	*store.Store
	damaged  atomic.Pointer[fault.Error]
	filled   atomic.Bool // whether it has run out of space since it was opened
	onDamage func(error)
	close    func() error
}

func (d *disk) damage() error {
	if err := d.damaged.Load(); err != nil {
		return err
	}
	return nil
}

// check notes whether err is damage, and turns the store's failures into those on
// which a caller tries another replica. It takes no lock: the store calls it too.
func (d *disk) check(err error) error {
	switch {
	case errors.Is(err, store.ErrCorrupt):
		if d.damaged.CompareAndSwap(nil, fault.New(fault.Unavailable, "%v", err)) {
			d.onDamage(err)
		}
		return d.damage()
	case errors.Is(err, store.ErrFull):
		d.filled.Store(true)
		fallthrough
	case errors.Is(err, store.ErrClosed):
		return fault.New(fault.Unavailable, "%v", err)
	}
	return err
}

func (d *disk) save(state quorum.State) error {
	if err := d.damage(); err != nil {
		return err
	}
	return d.check(d.SetMeta(encodeMeta(state)))
}

// mount opens the disk and begins a session on it. A blank or damaged store is
// replaced by an empty one that knows that it is lost.
func (r *Replica) mount() error {
	s, err := r.openDisk()
	if errors.Is(err, store.ErrCorrupt) {
		r.noteDamage(err)
		if err := r.setAside(); err != nil {
			return err
		}
		err = store.ErrUnformatted
	}
	if errors.Is(err, store.ErrUnformatted) {
		if err := format(r.cfg.fs, r.cfg.Topology, r.cfg.Self, true); err != nil {
			return err
		}
		s, err = r.openDisk()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", r.cfg.Self.DataDir, err)
	}
	r.standing.Store(s)
	return nil
}

func (r *Replica) openDisk() (_ *standing, err error) {
	d := &disk{onDamage: r.noteDamage}
	d.Store, err = store.Open(r.path(storeDir), identity(r.cfg.Topology, r.cfg.Self), store.Options{
		FS: r.cfg.fs, Memory: r.cfg.StoreBytes, Log: r.cfg.Log,
		OnCorrupt: func(err error) { _ = d.check(err) },
	})
	if err != nil {
		return nil, err
	}
	d.close = sync.OnceValue(d.Close)
	state, err := parseMeta(d.Meta())
	if err != nil {
		return nil, errors.Join(err, d.close())
	}
	return &standing{State: state, disk: d, session: r.cfg.random(), whole: state.Clean}, nil
}

func (r *Replica) noteDamage(err error) {
	r.cfg.Log.Error("the disk is damaged, and will be refilled from the peers", "error", err)
	r.report.damages.Add(1)
	r.rouse()
}

// replaceDamaged swaps a store that was found damaged for an empty one.
func (r *Replica) replaceDamaged() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	d := r.standing.Load().disk
	if d.damage() == nil {
		return nil
	}
	_ = d.close() // it is known to be failing
	if err := r.setAside(); err != nil {
		return err
	}
	return r.mount()
}

// setAside moves the store out of the way. If one is there already, this one was
// only its unfinished refill.
func (r *Replica) setAside() error {
	if _, err := r.cfg.fs.Stat(r.path(damagedDir)); err == nil {
		return store.Wipe(r.cfg.fs, r.path(storeDir))
	}
	return r.cfg.fs.Rename(r.path(storeDir), r.path(damagedDir))
}

func (r *Replica) path(name string) string { return r.cfg.fs.PathJoin(r.cfg.Self.DataDir, name) }
