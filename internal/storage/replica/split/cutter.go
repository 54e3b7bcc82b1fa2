package split

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/heir"
	"kestrelgrid.example/sluice/internal/storage/replica/peer"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A cut deletes half of a shard's series. So the leader appends it only right behind an entry that all three heirs
// hold durably, and pauses its rounds for that. An attempt that fails has left nothing to undo.
// journal/splitting-a-shard.md has the alternatives.
const (
	// MaxPause leaves the new shard half of the 3 s that a write may wait.
	MaxPause = 1500 * time.Millisecond
	// cutPollEvery is how often the leader asks again for heirs that cannot answer, or looks whether its sweep is due.
	cutPollEvery = 100 * time.Millisecond
)

// A Cutter splits the shard when its turn has come, and tells the map. It belongs to the loop.
type Cutter struct {
	*Source
	Network wire.Network
	AskMap  func(context.Context, placer.Request) (placer.Reply, error)
	Random  func() uint64
	// IsPausing says that no round may start. Only the Cutter sets it.
	IsPausing bool

	cutting, recording eventloop.Job
}

// Step starts the work that is due.
func (c *Cutter) Step() {
	t, source := c.Nodes.Snapshot(), c.Store.Load()
	switch held, due := source.Residue().Modulus, t.Placement().Residue(c.Shard).Modulus; {
	case held > due:
		if cut := c.confirmedCut(c.Shard + held/2); cut != nil { // the last
			c.Loop.Start(&c.recording, "recording a cut", func() error { return c.record(cut) })
		}
	case !c.MayPropose():
	case held < due:
		if v := c.View(); v.Reseed.History == v.History && v.Reseed.Modulus == due {
			c.Loop.Start(&c.cutting, "a cut", func() error { return c.cutAgain(due, v.History.ID) })
		}
	case c.dueHeirs() != nil:
		c.Loop.Start(&c.cutting, "a cut", c.cut)
	case source.IsShedding(): // no event tells of the purge's end
		c.Loop.Due(c.Loop.Now.Add(cutPollEvery))
	}
}

// WatchLayout wakes the loop at each change, since that may have brought the shard's turn.
func (c *Cutter) WatchLayout() {
	for err := error(nil); err == nil; {
		changed := c.Nodes.Changed()
		if c.Nodes.Snapshot().Layout().Goal > 0 {
			c.Loop.Wake()
		}
		_, err = eventloop.Receive(c.Loop.Ctx, c.Loop, changed)
	}
}

// dueHeirs returns the shard's three, if it is the next to be split and this replica leads it.
func (c *Cutter) dueHeirs() []*topology.Node {
	t := c.Nodes.Snapshot()
	if t.NextChild(c.Shard) != t.Shards || c.View().Role != raft.Leader {
		return nil
	}
	if heirs := t.Heirs(t.Shards); len(heirs) == raft.Size {
		return heirs
	}
	return nil
}

func (c *Cutter) record(cut *clustermap.Cut) error {
	_, err := c.AskMap(c.Loop.Ctx, placer.Request{Shard: cut.Child, Cut: cut})
	if err == nil && c.Nodes.Snapshot().Shards <= cut.Child {
		return errors.New("the map has not taken it")
	}
	return err
}

// cutAgain follows an override of a shard that has lost its cut. No heirs have said that they hold the other half,
// and an operator may have given that half up. So a layout is no reason for this, and the whole store is set aside first.
func (c *Cutter) cutAgain(modulus int, override raft.HistoryID) error {
	source, dir := c.Store.Load(), c.Store.Dir
	if source.Stats().Series > 0 {
		aside := dir.FS.PathJoin(dir.Path(datadir.OverriddenDir), fmt.Sprintf("uncut-%x", override))
		if err := source.KeepCopy(c.Loop.Ctx, aside); err != nil {
			return err
		}
		c.Loop.Logger.Warn("after an override, the shard is cut again", "old_store", aside)
	}
	var note []byte
	if c.isChild() && !c.HasInheritance() {
		note = emptyStart
	}
	return c.Loop.Post(c.Loop.Ctx, func() {
		if c.MayPropose() {
			c.Propose(source.CutCommand(modulus, note))
		}
	})
}

// cut runs beside the loop.
func (c *Cutter) cut() error {
	ctx := c.Loop.Ctx
	heirs := c.awaitHeirs()
	if heirs == nil {
		return nil
	}
	// Their seals in the pause then have only a moment's writes.
	if _, err := c.hold(heirs, &c.View().Status, true); err != nil {
		return err
	}
	// Both halves are closed from the cut until the map has it, so the map had better be there.
	if reply, err := c.AskMap(ctx, placer.Request{Shard: c.Shard}); err != nil || !reply.Row.IsCurrent(c.View().History.ID) {
		return cmp.Or(err, errors.New("the map has another history of the shard"))
	}
	if heirs = c.dueHeirs(); heirs == nil {
		return nil
	}
	paused, err := eventloop.Ask(ctx, c.Loop, func() func() raft.Status {
		c.IsPausing = true
		return c.Node.Status
	})
	defer c.Loop.Tell(func() { c.IsPausing = false })
	if err != nil {
		return err
	}
	cut, err := c.hold(heirs, &paused, true)
	if err != nil {
		return err
	}
	refusal, err := eventloop.Ask(ctx, c.Loop, func() func() error {
		err := c.append(cut)
		return func() error { return err }
	})
	return errors.Join(refusal, err)
}

// awaitHeirs returns the dueHeirs once they have caught up, or nil once there are none.
func (c *Cutter) awaitHeirs() []*topology.Node {
	for heirs := c.dueHeirs(); heirs != nil && c.Loop.Ctx.Err() == nil; heirs = c.dueHeirs() {
		if _, err := c.hold(heirs, &c.View().Status, false); err == nil {
			return heirs
		}
		timing.Sleep(c.Loop.Ctx, cutPollEvery)
	}
	return nil
}

// hold returns the cut that may follow a log, once all heirs hold that.
func (c *Cutter) hold(heirs []*topology.Node, log *raft.Status, durably bool) (*clustermap.Cut, error) {
	ctx, cancel := context.WithTimeout(c.Loop.Ctx, MaxPause)
	defer cancel()
	var ids [raft.Size]raft.NodeID
	cut := &clustermap.Cut{Parent: c.Shard, Child: heirs[0].Shard}
	calls, ctx := errgroup.WithContext(ctx)
	for seat, node := range heirs {
		ids[seat], cut.Heirs[seat] = raft.NodeID(node.ID()), node.Name
		calls.Go(func() error {
			req := heir.Hold{Seat: node.Seat(), Through: log.Last.Index, Durably: durably}
			held, err := wire.CallJSON[heir.Held](ctx, c.Network, node, heir.HoldCall, req)
			switch cut.Incarnations[seat] = held.Incarnation; {
			case err != nil:
				return fmt.Errorf("%s: %w", node.Name, err)
			case !log.Continues(held.Line):
				return fmt.Errorf("%s: %w", node.Name, peer.ErrOtherStore)
			default:
				return nil
			}
		})
	}
	cut.Birth = log.Birth(logid.NewHistoryID(c.Random()), ids)
	return cut, calls.Wait()
}

func (c *Cutter) append(cut *clustermap.Cut) error {
	source, status := c.Store.Load(), c.Node.Status()
	kept, moved := source.Residue().Halves()
	if !c.MayPropose() || status.Last != cut.Birth.After || moved.Remainder != cut.Child {
		return errors.New("the log has gone on meanwhile")
	}
	note, err := json.Marshal(cutNote{*cut, c.cuts()})
	if err == nil {
		c.Loop.Logger.Info("the shard is split", "keeps", kept, "gives", moved)
		c.Propose(source.CutCommand(kept.Modulus, note))
	}
	return err
}

// CheckModulus refuses a caller that expects other series of a shard than its store holds. A store that lacks a cut of
// the map's serves nobody: an override may have given that cut up, and the child has gone on since.
func CheckModulus(t *topology.Topology, shard, stated int, held series.Residue) error {
	if due := t.Placement().Residue(shard); held.Modulus < due.Modulus {
		if err := t.CheckModulus(stated, due); err != nil {
			return err
		}
	}
	return t.CheckModulus(stated, held)
}
