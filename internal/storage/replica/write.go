package replica

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/split"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// relayTimeout is longer than any query server waits for a write.
const relayTimeout = 30 * time.Second

// write answers wire.Write.
func (r *Replica) write(ctx context.Context, from *topology.Node, encoded []byte) ([]byte, error) {
	req, err := wire.ParseWriteRequest(encoded)
	if err != nil {
		return nil, err
	}
	return r.answerWrite(ctx, from, req)
}

func (r *Replica) answerWrite(ctx context.Context, from *topology.Node, req wire.WriteRequest) (_ []byte, err error) {
	if req.Shard != r.cfg.Self.Shard {
		return nil, fault.New(fault.ShardUnavailable, "it holds shard %d now", r.cfg.Self.Shard)
	}
	s := r.session.Load()
	if s.Ctx.Err() != nil {
		return nil, refusal(s.Ended())
	}
	reply := wire.WriteReply{Outcome: wire.NotLeader}
	switch v := s.view.Load(); {
	case v.Role == raft.Recovering:
		return nil, refusal(s.notReady())
	case s.lostEntry.stops(v):
		return nil, refusal(errLacksConfirmed)
	case v.alone:
		return nil, fault.New(fault.ShardUnavailable, "it leads, but no follower that counts answers it")
	case v.leader == s.self && req.Kind == wire.Locate:
		reply.Outcome, reply.Cutoff = wire.Leading, s.store.Load().Cutoff()
	case v.leader == s.self && req.Kind == wire.Declare:
		if reply, err = answerDeclare(s, v, req.Payload); err != nil {
			return nil, err
		}
	case v.leader == s.self:
		if reply, err = s.saveInTurn(ctx, writer{from.Name, req.Kind}, req); err != nil {
			return nil, err
		}
	case v.leader != raft.None && req.Relay && !v.cannotCall[v.leader]:
		s.pinger.checkLeaderFor(from)
		return s.relay(ctx, v.leader, req)
	default:
		s.pinger.checkLeaderFor(from)
	}
	v := s.view.Load()
	reply.Leader, reply.Term, reply.LastEdit = v.leader, v.Term, v.edit(s.store.Load().LastEdit())
	if v.leader != raft.None && v.cannotCall[v.leader] { // or a server that misses the leader too would choose this relay
		reply.Leader = wire.NoLeader
	}
	return reply.Append(nil), nil
}

// relay passes a request on. It gives up when another replica leads, or this one misses the leader too, since a link to a
// leader that is dead or cut off stays open for seconds.
func (s *session) relay(ctx context.Context, leader int, req wire.WriteRequest) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	go func() {
		defer cancel()
		_ = s.Await(ctx, func() bool { // whatever ends the wait ends the call
			v := s.view.Load()
			return v.leader != leader && v.leader != raft.None || v.cannotCall[leader]
		})
	}()
	req.Relay = false
	return s.peers.Call(ctx, leader, wire.Write, req.Append(nil))
}

// refusal returns err with the code which tells a writer that nothing was appended.
func refusal(err error) error {
	return fault.New(fault.ShardUnavailable, "%s", fault.From(err).Message)
}

// refuseAsUnfit refuses a call that the store has failed to prepare, so that it goes to the next leader.
// The replica is unfit to lead until it next applies an entry.
func (s *session) refuseAsUnfit(err error) error {
	s.applier.Fail(err)
	s.Wake()
	return refusal(err)
}

// refuseOtherSeries refuses a call that was made for the shard before its last cut, or after its next.
func refuseOtherSeries(t *topology.Topology, req *wire.WriteRequest, held series.Residue) (_ result, refused bool) {
	err := split.CheckModulus(t, req.Shard, req.Modulus, held)
	if fault.ReasonOf(err) == fault.Split {
		return result{err: err}, true
	}
	return result{outcome: wire.Busy}, err != nil
}

// refuseLate refuses a call that may be the late copy of one which its server or its client has given up.
// It is exact only while the store has applied rounds.gate.
func (s *session) refuseLate(req *wire.WriteRequest) (_ result, refused bool) {
	if refusal, refused := refuseOtherSeries(s.cfg.Nodes.Snapshot(), req, s.store.Load().Residue()); refused {
		return refusal, true
	}
	withdrawals := s.withdrawals()
	if attempts := withdrawals.Refused(req.Attempts); len(attempts) > 0 {
		return result{outcome: wire.Withdrawn, refused: attempts, epoch: withdrawals.Epoch()}, true
	}
	if !req.NamesAttempts && !withdrawals.IsZero() {
		return result{err: wire.ErrAttemptsNeeded}, true
	}
	if s.couldUndo(req) {
		return result{outcome: wire.EditSince}, true
	}
	lapsed := s.queue.intents.Lapsed(s.view.Load().leadTerm(), req.Parts)
	return result{outcome: wire.Lapsed, lapsed: lapsed}, len(lapsed) > 0
}

// couldUndo reports whether a late copy of a call could undo an edit after the last that it knows of.
func (s *session) couldUndo(req *wire.WriteRequest) bool {
	switch knownEdit, isCurrent := s.view.Load().knownEdits(req); req.Kind {
	case wire.Withdraw:
		return false
	case wire.Samples: // they never change a saved value, and so undo no replacement
		return s.store.Load().LastDeletion() > knownEdit
	default: // an override may have given up the first copy, which would keep this one from undoing later writes
		return s.store.Load().LastEdit() > knownEdit || !isCurrent
	}
}

// saveInTurn is save, and keeps the turn of a writer that must come again.
func (s *session) saveInTurn(ctx context.Context, from writer, req wire.WriteRequest) (wire.WriteReply, error) {
	reply, err := s.save(ctx, from, req)
	s.queue.intents.Conclude(req.Parts, reply.Outcome)
	switch reply.Outcome {
	case wire.EditSince:
		s.queue.turns.give(from)
	case wire.KeysNeeded:
	default:
		s.queue.turns.end(from)
	}
	return reply, err
}

// save takes a request through the log.
func (s *session) save(ctx context.Context, from writer, req wire.WriteRequest) (wire.WriteReply, error) {
	release, err := s.queue.reserve(s.cfg.Ledger, &req)
	if err != nil {
		return wire.WriteReply{}, err
	}
	defer release()
	var startBy time.Time
	if req.Linger > 0 {
		startBy = time.Now().Add(req.Linger)
	}
	for tries := 1; ; tries++ {
		if refusal, refused := s.refuseLate(&req); refused {
			return refusal.reply(), refusal.err
		}
		if req.Kind.IsEdit() {
			if err := s.queue.turns.await(ctx, from); err != nil {
				return wire.WriteReply{}, refusal(err)
			}
		}
		p := &proposal{request: &req, frees: req.Kind == wire.Delete || req.Kind == wire.Withdraw, startBy: startBy}
		p.isRetry, p.mayScreenAgain = tries > 1, tries < maxScreenings
		reply, isStale, err := s.attempt(ctx, p)
		if err != nil || !isStale {
			return reply, err
		}
		s.queue.turns.give(from) // or edits might make it stale for ever
		err = awaitPassing(ctx, s, raft.Position(reply.Position))
		if err != nil {
			return wire.WriteReply{}, refusal(err)
		}
	}
}

// awaitPassing follows a stale verdict. It waits until the store has applied a position, or the replica no longer leads its term.
func awaitPassing(ctx context.Context, s *session, position raft.Position) error {
	return s.Await(ctx, func() bool {
		v := s.view.Load()
		return s.store.Load().Applied() >= position.Index || v.Term != position.Term || v.leader != s.self
	})
}

// reserve pays for a request's command and its comparison. One that reads files uses another pool, so that it leaves room
// for live writes. While scans hold all else, one call for each pool uses what the store keeps for comparing old entries.
func (q *queue) reserve(ledger *flow.Ledger, req *wire.WriteRequest) (release func(), _ error) {
	bytes := int64(len(req.Payload))
	command, err := ledger.Reserve(flow.Calls, bytes)
	if err != nil || req.Kind != wire.Samples && req.Kind != wire.Replace {
		return command.Release, err
	}
	pool, spare, readsFiles := flow.Calls, &q.isSpareUsed[0], req.Kind == wire.Samples && req.Comparison != wire.InMemory
	if readsFiles {
		pool, spare = flow.Background, &q.isSpareUsed[1]
	}
	if req.Comparison == wire.WithArchive {
		pool = flow.Archive
	}
	comparison, err := ledger.Reserve(pool, store.ComparisonBytes(bytes, readsFiles))
	switch {
	case err == nil:
		return func() { command.Release(); comparison.Release() }, nil
	case spare.CompareAndSwap(false, true):
		return func() { command.Release(); spare.Store(false) }, nil
	default:
		command.Release()
		return nil, err
	}
}

// attempt makes the command of a proposal, and proposes it. After isStale, the reply has only the position to await.
func (s *session) attempt(ctx context.Context, p *proposal) (_ wire.WriteReply, isStale bool, _ error) {
	mayLackSeries := s.store.Load().Applied() < s.view.Load().ledFrom
	unknown, reading, err := s.prepare(ctx, p)
	switch {
	case fault.Is(err, fault.BadRequest):
		if late, isLate := s.refuseLate(p.request); isLate { // a cut may just have taken a series, and a sender would drop it
			return late.reply(), false, late.err
		}
		return wire.WriteReply{}, false, err
	case errors.Is(err, store.ErrBusy), errors.Is(err, store.ErrClosed):
		return wire.WriteReply{Outcome: wire.Busy}, false, nil
	case errors.Is(err, store.ErrFull):
		return wire.WriteReply{}, false, refusal(err)
	case err != nil:
		return wire.WriteReply{}, false, s.refuseAsUnfit(err)
	case len(unknown) > 0 && mayLackSeries: // a server would count them against their sender's limit
		return wire.WriteReply{Outcome: wire.Busy}, false, nil
	case len(unknown) > 0:
		return wire.WriteReply{Outcome: wire.KeysNeeded, Unknown: unknown}, false, nil
	case p.verdict == nil:
		result, err := s.propose(ctx, p)
		return result.reply(), result.isStale, err
	}

	v := p.verdict
	defer func() { s.queue.pending.Close(v, s.store.Load().Applied()) }()
	if err := s.mender.RefuseUnread(reading.Failed, reading.Failure); errors.Is(err, store.ErrCorrupt) {
		return wire.WriteReply{}, false, s.refuseAsUnfit(err)
	} else if err != nil {
		return wire.WriteReply{}, false, err
	}
	if p.isRetry {
		if err := v.DeferOverlaps(); err != nil {
			return wire.WriteReply{}, false, err
		}
	}
	saved := result{outcome: wire.Saved}
	if v.Deferred < v.Items || v.Items == 0 {
		saved, err = s.propose(ctx, p)
	}
	reply := saved.reply()
	if err != nil || saved.isStale || saved.outcome != wire.Saved {
		return reply, saved.isStale, err
	}
	if reply.Refusals, reply.Cutoff = v.Refusals, v.Cutoff; len(reading.Unfetched) > 0 {
		reply.Refusals = slices.Concat(v.Refusals, reading.Unfetched)
		slices.SortStableFunc(reply.Refusals, func(a, b batch.Refusal) int { return a.Item - b.Item })
	}
	return reply, false, nil
}

// prepare sets the command or the verdict of a proposal, unless it lacks keys.
func (s *session) prepare(ctx context.Context, p *proposal) (unknown []int, reading store.Reading, err error) {
	done := s.watchStore(stuckAfter)
	defer func() { done() }()
	source, req := s.store.Load(), p.request
	switch {
	case req.Kind == wire.Delete:
		var deletion wire.Deletion
		if err := json.Unmarshal(req.Payload, &deletion); err != nil {
			return nil, reading, fault.New(fault.BadRequest, "a deletion: %v", err)
		}
		p.lastTime = s.queue.intents.LastTime(req.Parts)
		p.command, err = source.PrepareDeletion(deletion.Selectors, deletion.Start, min(deletion.End, p.lastTime))
	case req.Kind == wire.Withdraw:
		p.command, err = source.PrepareWithdrawal(req.Payload)
	case req.Comparison == wire.InMemory:
		p.verdict, unknown, err = source.Judge(&s.queue.pending, req.Payload, req.Kind == wire.Replace, p.screen(&s.queue.intents), nil)
	default:
		began, watched := time.Now(), time.Duration(0)
		reading.GoesOn = func() bool {
			took := time.Since(began)
			if took-watched > stuckAfter/8 { // a store is stuck only if one read takes long
				done()
				done, watched = s.watchStore(stuckAfter), took
			}
			return took < wire.TurnTime && ctx.Err() == nil
		}
		reading.Archive = s.cfg.Archive.WriteBatch()
		defer reading.Archive.Close()
		if req.Comparison != wire.ForATurn {
			reading.Fetch = func() error {
				done() // the store is not to blame for the bucket
				defer func() { done, began, watched = s.watchStore(stuckAfter), time.Now(), 0 }()
				return reading.Archive.FetchAndWait(ctx, archiveWait)
			}
		}
		p.verdict, unknown, err = source.Judge(&s.queue.pending, req.Payload, req.Kind == wire.Replace, p.screen(&s.queue.intents), &reading)
	}
	return unknown, reading, err
}
