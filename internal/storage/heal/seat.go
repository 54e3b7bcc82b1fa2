package heal

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// The notes in a storage node's folder.
const (
	// seatNote says whose data the folder has, once that differs from the topology file's word.
	seatNote = "seat"
	// layoutNote is the last layout that the node has heard of, so that it finds its peers while the map is down.
	layoutNote = "layout"
)

// askEvery is how often a node asks to leave a seat, and how often one that has never heard from the map asks that.
const askEvery = time.Second

// checkSeatEvery is how often a node that has moved looks for its seatNote.
const checkSeatEvery = 10 * time.Second

// A seatRecord is the seatNote.
type seatRecord struct {
	Cluster, Node string
	Seat          topology.Seat
}

// A savedLayout is the layoutNote.
type savedLayout struct {
	Cluster string
	Layout  topology.Layout
}

// Recall returns the topology and the node as a storage node's folder has them. The node has the seat whose data is there.
func Recall(dir datadir.Dir, file *topology.Topology, self *topology.Node) (*topology.Topology, *topology.Node, error) {
	switch record := readSeat(dir, self.Name); {
	case record == nil && self.IsSpare() && holdsReplica(dir):
		return nil, nil, fmt.Errorf("%s is a spare, but %s holds a replica; start it on an empty folder", self.Name, dir.Root)
	case record == nil:
	case record.Cluster != file.Cluster || record.Node != self.Name:
		return nil, nil, fmt.Errorf("%s belongs to %s of cluster %s", dir.Root, record.Node, record.Cluster)
	default:
		self = self.In(record.Seat)
	}
	t := recallSettings(dir, file, self)
	if saved := datadir.ReadNote[savedLayout](dir, layoutNote); saved.Cluster == file.Cluster && saved.Layout.Revision > 0 {
		t = t.With(saved.Layout)
	}
	return t, self, nil
}

// readSeat returns the seatNote, or nil. If that is damaged, the store says whose data it has.
func readSeat(dir datadir.Dir, node string) *seatRecord {
	record := datadir.ReadNote[*seatRecord](dir, seatNote)
	if _, err := dir.FS.Stat(dir.Path(seatNote)); record != nil || err != nil {
		return record
	}
	id, err := store.ReadIdentity(dir.FS, dir.Path(datadir.StoreDir))
	if err != nil {
		return nil
	}
	dir.Log.Warn("a note is damaged, so the seat is read from the store", "path", dir.Path(seatNote))
	return &seatRecord{id.Cluster, node, topology.Seat{Shard: id.Shard, Replica: id.Replica}}
}

// RequireUnmoved refuses a folder that has had another seat, for `sluice init`.
func RequireUnmoved(dir datadir.Dir, node *topology.Node) error {
	if _, err := dir.FS.Stat(dir.Path(seatNote)); err == nil || node.IsSpare() && holdsReplica(dir) {
		return fmt.Errorf("%s has been in use: %w", dir.Root, os.ErrExist)
	}
	return nil
}

// ForgetLayout deletes an earlier cluster's layout from a folder that has been formatted.
func ForgetLayout(dir datadir.Dir) error { return dir.FS.RemoveAll(dir.Path(layoutNote)) }

func holdsReplica(dir datadir.Dir) bool {
	return dir.MayHave(datadir.StoreDir) || dir.MayHave(datadir.LogDir)
}

// A Tenant finds out when a storage node is to take a seat, or to leave its own.
type Tenant struct {
	Spreader
	Dir datadir.Dir

	// These three pass from Await to Move.
	hasMoved bool
	proof    datadir.Proof
	takeover takeover
	refusal  atomic.Pointer[error]
	hasAsked atomic.Bool
}

// Await returns the seat that the node is to have next, once it may, or false if ctx ends first.
// That is its own if only its settings change. The caller then closes its replica, if it has one, and calls Move.
func (t *Tenant) Await(ctx context.Context) (next topology.Seat, ok bool) {
	holder := t.Placers.Topology
	t.takeover = readTakeover(t.Dir, settingsOf(holder.Snapshot()))
	saved := holder.Snapshot().Layout().Stamp()
	if self := holder.Snapshot().Node(t.Self.Name); t.Self.IsSpare() && self != nil && !self.IsSpare() {
		saved = topology.Stamp{} // its disk may have filled since
	}
	for {
		changed := holder.Changed()
		hasAsked := t.HasAsked() || t.askMap(ctx)
		now, wanted := holder.Snapshot(), topology.NoSeat
		var unsaved error
		if layout := now.Layout(); layout.Stamp() != saved {
			if unsaved = t.Dir.SaveNote(layoutNote, savedLayout{now.Cluster, layout}); unsaved == nil {
				saved = layout.Stamp()
			}
		}
		if self := now.Node(t.Self.Name); self != nil {
			wanted = self.Seat()
		}
		if t.Disk.lacksRoom.Load() && wanted == topology.NoSeat {
			t.takeover = takeover{Filed: t.takeover.Filed, Kept: t.takeover.Filed}
			t.Disk.lacksRoom.Store(isFull(unsaved) || isFull(t.saveNotes(wanted)))
		}
		switch {
		case wanted == t.Self.Seat():
			if t.refusal.Store(nil); t.needsOtherSettings(ctx, now) {
				return wanted, true
			}
		case t.Self.IsSpare():
			if t.takeOverSettings(ctx, now, wanted) && t.moveIn(wanted, unsaved) {
				return wanted, true
			}
		case hasAsked && t.mayLeave(ctx, now, wanted):
			return topology.NoSeat, true
		}
		var retry <-chan time.Time
		if hasAsked && wanted == t.Self.Seat() && t.needsNotes(now) {
			t.restoreNotes()
			retry = time.After(checkSeatEvery)
		}
		if !hasAsked || wanted != t.Self.Seat() || t.takeover.IsOpen || t.Disk.lacksRoom.Load() {
			retry = time.After(askEvery)
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
			return topology.Seat{}, false
		}
	}
}

// moveIn has a spare Move before its run ends, and reports false if it lacks room for that or for the layout.
// It then stays a spare, and says so. Any other failure comes again in the caller's Move.
func (t *Tenant) moveIn(seat topology.Seat, unsavedLayout error) bool {
	err := unsavedLayout
	if !isFull(err) {
		err = t.Move(seat)
	}
	t.hasMoved = err == nil
	t.Disk.lacksRoom.Store(isFull(err))
	return !isFull(err)
}

func isFull(err error) bool { return errors.Is(disk.WriteError(err), disk.ErrFull) }

// needsNotes reports whether the node would start in another seat, or with other settings, by its file alone.
func (t *Tenant) needsNotes(now *topology.Topology) bool {
	filed := now.File().Node(t.Self.Name)
	return filed != nil && filed.Seat() != t.Self.Seat() || t.takeover.Kept != t.takeover.Filed
}

// restoreNotes writes them again if the folder has been emptied.
func (t *Tenant) restoreNotes() {
	if !t.Dir.MayHave(seatNote) {
		err := t.saveNotes(t.Self.Seat())
		t.Dir.Log.Warn("a note is gone, and is written again", "path", t.Dir.Path(seatNote), "error", err)
	}
}

// askMap brings the layout, which may have changed while the node was away. A spare also introduces itself.
func (t *Tenant) askMap(ctx context.Context) (hasAnswered bool) {
	req := placer.Request{Shard: topology.NoShard}
	if filed := t.Placers.Topology.Snapshot().File().Node(t.Self.Name); filed.IsSpare() {
		req.Spare = filed
	}
	_, err := t.Placers.Do(ctx, req)
	t.hasAsked.Store(err == nil)
	return err == nil
}

// HasAsked reports whether the map has answered since the node's start.
func (t *Tenant) HasAsked() bool { return t.hasAsked.Load() }

// Awaits says why a spare is not ready, or returns "". It may be a voter whose disk was emptied.
func (t *Tenant) Awaits() string {
	if !t.HasAsked() { // before the layout is read, which that answer brings
		return "waits for the map, which may have a seat for it"
	}
	if self := t.Placers.Topology.Snapshot().Node(t.Self.Name); self != nil && !self.IsSpare() {
		return fmt.Sprintf("is to take a seat in shard %d, once its disk has room and a replica has told it the shard's settings", self.Shard)
	}
	return ""
}

func (t *Tenant) mayLeave(ctx context.Context, now *topology.Topology, next topology.Seat) bool {
	if !now.IsHeir(t.Self) {
		voters := now.Replicas(t.Self.Shard)
		t.ExchangeAll(ctx, voters[:])
	}
	proof, err := t.Replica.AskToLeave(ctx, next)
	t.proof = proof
	t.refusal.Store(&err)
	return err == nil
}

// Refusal returns why the node may not yet leave a seat that has gone to another, or nil.
func (t *Tenant) Refusal() error {
	if err := t.refusal.Load(); err != nil {
		return *err
	}
	return nil
}

// Move makes the folder one for the seat that Await has returned. After a crash in between, the node asks again.
func (t *Tenant) Move(next topology.Seat) error {
	if t.hasMoved {
		return nil
	}
	if next != t.Self.Seat() {
		if err := t.Dir.Vacate(t.proof); err != nil {
			return err
		}
	}
	if next == topology.NoSeat {
		t.takeover = takeover{}
	}
	return t.saveNotes(next)
}

// saveNotes writes the seat last, so that no node starts in it without its settings.
func (t *Tenant) saveNotes(seat topology.Seat) error {
	if err := t.takeover.save(t.Dir); err != nil {
		return err
	}
	return t.Dir.SaveNote(seatNote, seatRecord{t.Placers.Topology.Snapshot().Cluster, t.Self.Name, seat})
}
