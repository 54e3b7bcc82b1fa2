package mend

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/recovery"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
)

// keepOpen is how long a store that was set aside stays open. Meanwhile deleting it frees no room.
const keepOpen = 10 * time.Second

// SetAsideStores are the stores in a replica's datadir.DamagedDir. The read error that has put one there may have
// passed, and it may hold the last sound copy of what the live stores have lost.
//
// Such a store is as good as that of a peer which is behind, if the replica's committed log continues it and it has
// missed no loss. Any other may hold what the shard has given up. So it supplies only the mends that check what they
// get against the damaged file's own sums.
type SetAsideStores struct {
	ctx    context.Context
	own    *datadir.Store
	status func() *raft.Status

	gate disk.Gate
	open map[string]*setAsideStore // by folder, under gate
}

// A setAsideStore is an open one, with the names that its folder had then.
type setAsideStore struct {
	*store.ReadOnly
	history raft.History
	extent  recovery.DamagedExtent
}

// NewSetAsideStores returns those beside a replica's own store. None stays open after ctx has ended.
func NewSetAsideStores(ctx context.Context, own *datadir.Store, status func() *raft.Status) *SetAsideStores {
	return &SetAsideStores{ctx: ctx, own: own, status: status, gate: disk.NewGate(), open: make(map[string]*setAsideStore)}
}

// Folders lists the stores of this replica whose manifests can be read now.
func (a *SetAsideStores) Folders() []string {
	dir := a.own.Dir
	return slices.DeleteFunc(dir.DamagedStores(), func(folder string) bool {
		id, err := store.ReadIdentity(dir.FS, dir.Path(folder))
		return err != nil || id != a.own.Identity
	})
}

// Sources returns them for the replica's own mend. Its store has given up damaged samples so many times.
func (a *SetAsideStores) Sources(losses uint64) (sources []repair.Peer) {
	for _, folder := range a.Folders() {
		sources = append(sources, setAsideSource{a, folder, losses})
	}
	return sources
}

type setAsideSource struct {
	stores *SetAsideStores
	folder string
	losses uint64
}

// Supply implements repair.Peer.
func (s setAsideSource) Supply(ctx context.Context, w repair.Want, bytes int) (repair.Page, error) {
	if err := s.stores.gate.Enter(ctx); err != nil {
		return repair.Page{}, err
	}
	defer s.stores.gate.Unlock()
	source, err := s.stores.load(s.folder)
	if err != nil { // an override must not wait for it, since the fault that has put it there may last
		return repair.Page{}, fmt.Errorf("the folder %s cannot be opened (%s): %w", s.folder, err.Error(), store.ErrOutOfStep)
	}
	if !w.IsChecked() && (source.Losses().Count < s.losses || !source.isContinuedBy(s.stores.status())) {
		return repair.Page{}, store.ErrOutOfStep
	}
	return source.Supply(ctx, w, bytes)
}

func (s *setAsideStore) isContinuedBy(log *raft.Status) bool {
	return s.history.ID == log.History.ID && s.history.Founding == log.History.Founding &&
		s.Reach() <= log.Commit.Index && s.extent.IsHeldBy(log)
}

// load opens a store, unless it is open. The caller holds the gate.
func (a *SetAsideStores) load(folder string) (_ *setAsideStore, err error) {
	if opened := a.open[folder]; opened != nil {
		return opened, nil
	}
	dir, opened := a.own.Dir, new(setAsideStore)
	if !slices.Contains(dir.DamagedStores(), folder) {
		return nil, errors.New("it holds no store that was set aside")
	}
	opened.extent.Add(dir, folder)
	if opened.history, _, err = datadir.ReadHistory(dir.FS, dir.Path(folder)); err != nil {
		return nil, err
	}
	if opened.ReadOnly, err = store.OpenReadOnly(dir.Path(folder), a.own.Identity, a.own.Options); err != nil {
		return nil, err
	}
	a.open[folder] = opened
	life, cancel := context.WithTimeout(a.ctx, keepOpen)
	context.AfterFunc(life, func() {
		defer cancel()
		a.gate.Lock()
		defer a.gate.Unlock()
		delete(a.open, folder)
		opened.Close()
	})
	return opened, nil
}
