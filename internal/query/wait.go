package query

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/query/hedge"
	"kestrelgrid.example/sluice/internal/query/quorum"
)

// awaitFrame gets the input's next frame, or its end. While the input is dry it holds up its
// whole run, and awaitFrame does the I/O for the hedge.Machine that decides which nodes to ask.
func (in *input) awaitFrame() error {
	in.starved = false
	isReturning := in.primary != nil && in.hedge.TryReturn(time.Now())
	if a := in.primary; a != nil {
		if isReturning {
			a.stream.Signal() // frames that it has at hand must be seen if the trial fails
		} else if frame, ok, _ := a.stream.Poll(); ok {
			return in.accept(a, frame)
		}
		a.seen = a.stream.Liveness()
	}
	r := in.run
	in.starved = in.node != nil
	r.waiting.Add(1)
	r.timer.Reset(hedge.Tick)
	err := in.wait(isReturning)
	r.timer.Stop()
	r.waiting.Add(-1)
	r.out.WaitsFor("")
	in.pings = nil
	if err == nil {
		return nil
	}
	if in.hangUp(); in.role == quorum.Lookup || errors.Is(err, quorum.ErrObsolete) || errors.Is(err, errCutLink) || errors.Is(err, errNoQuorumInSight) {
		return err
	}
	r.missedShard = true
	if route := in.hedge.Route; route.Tier == 0 && fault.Is(err, fault.ShardUnavailable) {
		return r.verifyMissing(route.Shard, err)
	}
	return err
}

// wait ends with a frame or an error. isReturning says that the machine has begun the wait itself.
func (in *input) wait(isReturning bool) error {
	if in.isOverdue() { // many waits may each be too short for a tick
		return quorum.ErrOverdue
	}
	r, m, last := in.run, in.hedge, time.Now()
	var err error
	if !isReturning {
		err = in.reportDry(last)
	}
	for err == nil && m.State() != hedge.Flowing {
		if err := in.follow(); err != nil {
			return err
		}
		primary := in.primary
		if m.State() == hedge.Trying {
			primary = nil
		}
		primary.await()
		in.spare.await()
		select {
		case <-primary.ready():
			err = in.poll(primary)
		case <-in.spare.ready():
			err = in.poll(in.spare)
		case <-r.timer.C:
			if err = in.tick(); in.isObsolete != nil && in.isObsolete() {
				err = quorum.ErrObsolete
			}
		case <-r.ctx.Done():
			err = context.Cause(r.ctx)
		}
		now := time.Now()
		r.pump.Starved(now.Sub(last), now)
		last = now
	}
	return err
}

func (in *input) reportDry(now time.Time) error {
	if err := in.hedge.Dry(now); err != nil || in.primary == nil {
		return err
	}
	if since := in.primary.silentSince(); in.run.missedShard && !since.IsZero() { // shards that froze together are waited for together
		in.hedge.Backdate(nil, since)
	}
	return in.poll(in.primary) // it may have ended, or need a larger window
}

// follow opens and closes attempts until they are on the nodes that the machine names.
func (in *input) follow() (err error) {
	primary, spare := in.hedge.Primary(), in.hedge.Spare()
	if !in.primary.server().Is(primary) {
		in.primary.close()
		in.primary, in.spare = in.spare, nil
	}
	if !in.primary.server().Is(primary) {
		in.hangUp()
		if primary != nil {
			in.primary, err = in.open(primary)
		}
	}
	if in.spare.server().Is(spare) || err != nil {
		return err
	}
	in.spare.close()
	in.spare = nil
	if spare != nil {
		in.run.racedReplica = in.run.racedReplica || in.hedge.Route.Tier == 0
		if in.spare, err = in.open(spare); err != nil {
			return in.hedge.Failed(time.Now(), spare, fault.From(err), true)
		}
	}
	return nil
}

func (in *input) hangUp() {
	in.primary.close()
	in.spare.close()
	in.primary, in.spare = nil, nil
}

// poll passes whatever has come from a to the machine.
func (in *input) poll(a *streamAttempt) error {
	frame, err := a.poll()
	if frame.Buffer != nil || errors.Is(err, io.EOF) {
		return in.accept(a, frame)
	}
	if err == nil {
		return nil
	}
	if fault.ReasonOf(err) == fault.CallerPaused { // the node is sound, so it keeps its turn
		in.reopen(a)
		return nil
	}
	if fault.ReasonOf(err) == fault.Split {
		in.run.cfg.Topology.LagsBehind(a.node)
	}
	if ended := a.endedAt(); in.run.missedShard && !ended.IsZero() {
		in.hedge.Backdate(a.node, ended) // shards that failed together are waited for together
	}
	if seen := a.stream.Liveness(); seen.Broken != nil {
		if seen.Heard > 0 { // a node also hangs up if this server pauses in the midst of a frame
			in.noteLoss(a)
			in.hedge.HungUp(a.node)
		}
		in.run.moveBroken(time.Now())
	}
	if a == in.primary { // the machine may name the same node again, which takes a new stream
		a.close()
		in.primary = nil
	}
	return in.hedge.Failed(time.Now(), a.node, fault.From(err), in.run.pump.Started() || in.run.racedReplica || in.late)
}

// reopenUnheard reopens the other streams that this server's pause has ended. Their work would otherwise be redone one at a time.
func (r *streamRun) reopenUnheard() {
	for _, a := range slices.Collect(maps.Keys(r.attempts)) {
		if a.input.hedge.State() == hedge.Flowing && a.stream.Liveness().WasUnheard {
			a.input.reopen(a)
		}
	}
}

// noteLoss records that this server's pause may have ended a.
func (in *input) noteLoss(a *streamAttempt) {
	in.sawPause, in.lostWork = true, in.lostWork || a.id != in.streamID
}

// reopen restarts a stream that this server's pause has ended.
func (in *input) reopen(a *streamAttempt) {
	in.noteLoss(a)
	in.restart(a)
}

// restart gives a's place and window to a new stream from the same node.
func (in *input) restart(a *streamAttempt) {
	a.drop()
	if again := in.openIn(a.window, a.window.Restart(in.heldBytes()), a.node); a == in.primary {
		in.primary = again
	} else {
		in.spare = again
	}
}

// accept takes a's frame. A frame without a buffer is the end of the stream.
func (in *input) accept(a *streamAttempt, frame transport.Frame) error {
	in.hedge.Delivered(time.Now(), a.node, frame.Starved, a.stream.LinkBytes())
	if a.id != in.streamID {
		in.streamID, in.standing = a.id, a.standing
	}
	in.node, in.frame, in.ended = a.node, frame.Buffer, frame.Buffer == nil
	in.lostWork = false
	notes := a.stream.TakeNotes()
	if notes.Sparse > 0 {
		in.run.out.Sparse(notes.Sparse)
	}
	if notes.SparseTail > 0 {
		in.run.out.SparseTail(notes.SparseTail)
	}
	if len(notes.Overrides.Shards) > 0 {
		in.run.out.Overridden(notes.Overrides)
	}
	if len(notes.Unconfirmed) > 0 {
		in.run.out.Unconfirmed(notes.Unconfirmed)
	}
	if in.ended {
		in.hangUp()
		return nil
	}
	if r := in.run; r.req.ending != nil && in.role == quorum.Data && a.stream.IsDrained() {
		if r.lastFrames++; r.lastFrames == r.inputs/2+1 {
			r.req.ending()
		}
	}
	in.unread = frame.Bytes
	a.window.Begin(cap(frame.Bytes))
	return in.follow() // drops the loser of a race
}

func (in *input) isOverdue() bool { return !in.deadline.IsZero() && time.Now().After(in.deadline) }

func (in *input) tick() error {
	r, m := in.run, in.hedge
	if in.isOverdue() {
		return quorum.ErrOverdue
	}
	if m.Route.Tier == 0 && in.role != quorum.Lookup && in.needsDetour() {
		return errCutLink
	}
	if in.isHopeless() {
		return errNoQuorumInSight
	}
	r.pump.Flush()
	signs := in.primary.probe()
	if signs.Worked {
		r.out.Worked()
	}
	if a := in.primary; a == nil {
		r.out.WaitsFor(m.Route.String())
	} else {
		r.out.WaitsFor(cmp.Or(a.seen.WaitsFor, a.node.Name))
	}
	if in.sawPause { // the other streams' ends may come later than this one's
		r.reopenUnheard()
	}
	r.tickRollCall(time.Now())
	if m.Route.Self != nil && m.Route.Self.Is(m.Primary()) {
		r.takeOverLost(time.Now())
	}
	action, err := m.Tick(time.Now(), signs, in.spare.probe())
	r.timer.Reset(m.NextTick(r.waiting.Load()))
	switch {
	case action == hedge.ProbeSiblings:
		r.callRoll(time.Now(), m.Primary())
	case action == hedge.ProbeMachine && m.Primary() != nil:
		r.probeMachine(time.Now(), m.Primary().Host())
	case action == hedge.PingSpares && in.pings == nil:
		in.pings = make(map[string]func() bool)
		for _, node := range m.Route.Nodes {
			if !node.Is(m.Route.Self) && !node.Is(m.Primary()) {
				in.pings[node.Name] = r.cfg.Network.Ping(node)
			}
		}
	}
	return err
}
