package replica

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
	"kestrelgrid.example/sluice/internal/storage/replica/heir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A cut deletes half of a shard's series. So the leader appends it only right behind an entry that all three heirs
// hold durably, and pauses its rounds for that. An attempt that fails has left nothing to undo.
// journal/splitting-a-shard.md has the alternatives.
const (
	// maxCutPause leaves the new shard half of the 3 s that a write may wait.
	maxCutPause = 1500 * time.Millisecond
	// cutPollEvery is how often the leader asks again for heirs that cannot answer, or looks whether its sweep is due.
	cutPollEvery = 100 * time.Millisecond
)

// A cutter splits the shard when its turn has come, and tells the map. It belongs to the loop.
type cutter struct {
	*bequest
	node    *raft.Node
	network wire.Network
	placers Placers
	random  func() uint64

	cutting, recording backgroundJob
	// isPausing says that no round may start.
	isPausing bool
}

func (c *cutter) step() {
	t, source := c.nodes.Snapshot(), c.store.Load()
	switch held, due := source.Residue().Modulus, t.Placement().Residue(c.shard).Modulus; {
	case held > due:
		if cut := c.confirmedCut(c.shard + held/2); cut != nil { // the last
			c.loop.start(&c.recording, "recording a cut", func() error { return c.record(cut) })
		}
	case !c.mayPropose():
	case held < due:
		if v := c.view.Load(); v.reseed.History == v.History && v.reseed.Modulus == due {
			c.loop.start(&c.cutting, "a cut", func() error { return c.cutAgain(due, v.History.ID) })
		}
	case c.dueHeirs() != nil:
		c.loop.start(&c.cutting, "a cut", c.cut)
	case source.IsShedding(): // no event tells of the purge's end
		c.loop.due(c.loop.now.Add(cutPollEvery))
	}
}

// watchLayout wakes the loop at each change, since that may have brought the shard's turn.
func (c *cutter) watchLayout() {
	for err := error(nil); err == nil; {
		changed := c.nodes.Changed()
		if c.nodes.Snapshot().Layout().Goal > 0 {
			c.loop.wakeLoop()
		}
		_, err = receive(c.loop.ctx, c.loop, changed)
	}
}

// dueHeirs returns the shard's three, if it is the next to be split and this replica leads it.
func (c *cutter) dueHeirs() []*topology.Node {
	t := c.nodes.Snapshot()
	if t.NextChild(c.shard) != t.Shards || c.view.Load().Role != raft.Leader {
		return nil
	}
	if heirs := t.Heirs(t.Shards); len(heirs) == raft.Size {
		return heirs
	}
	return nil
}

func (c *cutter) record(cut *clustermap.Cut) error {
	_, err := c.placers.Do(c.loop.ctx, placer.Request{Shard: cut.Child, Cut: cut})
	if err == nil && c.nodes.Snapshot().Shards <= cut.Child {
		return errors.New("the map has not taken it")
	}
	return err
}

// cutAgain follows an override of a shard that has lost its cut. No heirs have said that they hold the other half,
// and the child's disks may be empty. So a layout is no reason for this, and the whole store is set aside first.
func (c *cutter) cutAgain(modulus int, override raft.HistoryID) error {
	source, dir := c.store.Load(), c.store.Dir
	if source.Stats().Series > 0 {
		aside := dir.FS.PathJoin(dir.Path(datadir.OverriddenDir), fmt.Sprintf("uncut-%x", override))
		if err := source.KeepCopy(c.loop.ctx, aside); err != nil {
			return err
		}
		c.loop.logger.Warn("after an override, the shard is cut again", "old_store", aside)
	}
	return c.loop.post(c.loop.ctx, func() {
		if c.mayPropose() {
			c.propose(source.CutCommand(modulus, nil))
		}
	})
}

// cut runs beside the loop.
func (c *cutter) cut() error {
	ctx := c.loop.ctx
	heirs := c.awaitHeirs()
	if heirs == nil {
		return nil
	}
	// Their seals in the pause then have only a moment's writes.
	if _, err := c.hold(heirs, &c.view.Load().Status, true); err != nil {
		return err
	}
	// Both halves are closed from the cut until the map has it, so the map had better be there.
	if reply, err := c.placers.Do(ctx, placer.Request{Shard: c.shard}); err != nil || !reply.Row.IsCurrent(c.view.Load().History.ID) {
		return cmp.Or(err, errors.New("the map has another history of the shard"))
	}
	if heirs = c.dueHeirs(); heirs == nil {
		return nil
	}
	paused, err := ask(ctx, c.loop, func() func() raft.Status {
		c.isPausing = true
		return c.node.Status
	})
	defer c.loop.tell(func() { c.isPausing = false })
	if err != nil {
		return err
	}
	cut, err := c.hold(heirs, &paused, true)
	if err != nil {
		return err
	}
	refusal, err := ask(ctx, c.loop, func() func() error {
		err := c.append(cut)
		return func() error { return err }
	})
	return errors.Join(refusal, err)
}

// awaitHeirs returns the dueHeirs once they have caught up, or nil once there are none.
func (c *cutter) awaitHeirs() []*topology.Node {
	for heirs := c.dueHeirs(); heirs != nil && c.loop.ctx.Err() == nil; heirs = c.dueHeirs() {
		if _, err := c.hold(heirs, &c.view.Load().Status, false); err == nil {
			return heirs
		}
		timing.Sleep(c.loop.ctx, cutPollEvery)
	}
	return nil
}

// hold returns the cut that may follow a log, once all heirs hold that.
func (c *cutter) hold(heirs []*topology.Node, log *raft.Status, durably bool) (*clustermap.Cut, error) {
	ctx, cancel := context.WithTimeout(c.loop.ctx, maxCutPause)
	defer cancel()
	var ids [raft.Size]raft.NodeID
	cut := &clustermap.Cut{Parent: c.shard, Child: heirs[0].Shard}
	calls, ctx := errgroup.WithContext(ctx)
	for seat, node := range heirs {
		ids[seat], cut.Heirs[seat] = raft.NodeID(node.ID()), node.Name
		calls.Go(func() error {
			req := heir.Hold{Seat: node.Seat(), Through: log.Last.Index, Durably: durably}
			held, err := wire.CallJSON[heir.Held](ctx, c.network, node, heir.HoldCall, req)
			switch cut.Incarnations[seat] = held.Incarnation; {
			case err != nil:
				return fmt.Errorf("%s: %w", node.Name, err)
			case !log.Continues(held.Line):
				return fmt.Errorf("%s: %w", node.Name, errOtherStore)
			default:
				return nil
			}
		})
	}
	cut.Birth = log.Birth(logid.NewHistoryID(c.random()), ids)
	return cut, calls.Wait()
}

func (c *cutter) append(cut *clustermap.Cut) error {
	source, status := c.store.Load(), c.node.Status()
	kept, moved := source.Residue().Halves()
	if !c.mayPropose() || status.Last != cut.Birth.After || moved.Remainder != cut.Child {
		return errors.New("the log has gone on meanwhile")
	}
	note, err := json.Marshal(cutNote{*cut, c.cuts()})
	if err == nil {
		c.loop.logger.Info("the shard is split", "keeps", kept, "gives", moved)
		c.propose(source.CutCommand(kept.Modulus, note))
	}
	return err
}

// checkModulus refuses a caller that expects other series of a shard than its store holds. A store that lacks a cut of
// the map's serves nobody: an override may have given that cut up, and the child has gone on since.
func checkModulus(t *topology.Topology, shard, stated int, held series.Residue) error {
	if due := t.Placement().Residue(shard); held.Modulus < due.Modulus {
		if err := t.CheckModulus(stated, due); err != nil {
			return err
		}
	}
	return t.CheckModulus(stated, held)
}

// awaitCut waits briefly for a replica that is about to make a cut of which its reader knows, or to begin after that.
func awaitCut(ctx context.Context, s *session, stated int) {
	if stated == 0 || stated <= s.store.Load().Residue().Modulus && s.heir.Load() == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	_ = s.await(ctx, func() bool { // the caller's checks say how that ended
		return stated <= s.store.Load().Residue().Modulus && s.view.Load().readable || s.bequest.lacksCut()
	})
}
