package replica

import (
	"context"
	"encoding/json"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/continuity"
	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

var errLacksConfirmed = fault.New(fault.Unavailable, "its log has gone on without writes that a query server has confirmed; "+
	"bring back the disks that have them, or give them up with `sluice override`")

// holdsConfirmed tells whether the replica has committed an entry that a query server was told is saved.
// A later override counts as that, since an operator has accepted its loss.
//
// So does a stretch of the log whose terms are no longer recorded, as on disks that release cbf88cf3 has used. Nothing can be
// told about it, and each cold start since then has asked the servers for their floors.
func (v *view) holdsConfirmed(saved raft.Position) continuity.Verdict {
	switch {
	case saved.Index == 0, logid.Era(v.Commit.Term) > logid.Era(saved.Term):
		return continuity.Held
	case saved.Term != v.Commit.Term:
		if verdict := v.HoldsEntries(saved); verdict != continuity.Forgotten {
			return verdict
		}
		return continuity.Held
	case saved.Index <= v.Commit.Index:
		return continuity.Held
	default:
		return continuity.Unknown
	}
}

// A lostEntry is one that a query server has confirmed, and the log has gone on without. No other server may know of it,
// so the replica refuses them all, for as long as that is so.
type lostEntry struct{ shown atomic.Pointer[raft.Position] }

// check is holdsConfirmed, and remembers an entry that is lost.
func (l *lostEntry) check(v *view, floor stream.Entry) continuity.Verdict {
	verdict := v.holdsConfirmed(raft.Position(floor))
	if verdict == continuity.Diverged {
		l.note(v, raft.Position(floor))
	}
	return verdict
}

func (l *lostEntry) note(v *view, lost raft.Position) {
	if l.in(v).Less(lost) {
		l.shown.Store(&lost)
	}
}

// in returns the entry, or zero if the log lacks none.
func (l *lostEntry) in(v *view) raft.Position {
	if shown := l.shown.Load(); shown != nil && v.holdsConfirmed(*shown) != continuity.Held {
		return *shown
	}
	return raft.Position{}
}

func (l *lostEntry) stops(v *view) bool { return l.in(v) != raft.Position{} }

// answerHoldsSaved answers wire.HoldsSaved. It waits briefly, since a new leader may have yet to commit.
func (r *Replica) answerHoldsSaved(_ *topology.Node, req wire.HoldsRequest) (none wire.HoldsReply, _ error) {
	if req.Shard != r.cfg.Self.Shard {
		return none, fault.New(fault.ShardUnavailable, "it holds shard %d now", r.cfg.Self.Shard)
	}
	s := r.session.Load()
	ctx, cancel := context.WithTimeout(s.Ctx, fetchTimeout)
	defer cancel()
	var (
		v      *view
		isHeld bool
	)
	_ = s.Await(ctx, func() bool { // v and isHeld say how that ended
		v = s.view.Load()
		isHeld = s.lostEntry.check(v, req.Floor) == continuity.Held
		return isHeld || s.lostEntry.stops(v) || s.commitsIn(v) && v.Term != req.Floor.Term
	})
	if !isHeld {
		s.judgeLack(v, req.Floor)
	}
	switch source := s.store.Load(); {
	case isHeld && req.AsksModulus && source.Applied() >= v.Commit.Index && s.stillLeads(v):
		return wire.HoldsReply{Modulus: source.Residue().Modulus}, nil
	case isHeld:
		return none, nil
	case s.lostEntry.stops(v):
		return none, refusal(errLacksConfirmed)
	default:
		return none, fault.New(fault.ShardUnavailable, "it has yet to commit writes that this server has confirmed")
	}
}

// lacksCall takes the raft.Position of a lost entry, or zero, from a leader. It returns a lacksReply.
const lacksCall = "shard.lacks"

type lacksReply struct {
	Seat int
	Term uint64
}

func (s *session) answerLacks(_ context.Context, _ int, request []byte) ([]byte, error) {
	var lost raft.Position
	if err := json.Unmarshal(request, &lost); err != nil {
		return nil, fault.New(fault.BadRequest, "%s: %v", lacksCall, err)
	}
	v := s.view.Load()
	if s.lostEntry.note(v, lost); v.Role == raft.Recovering { // its disk may be from an earlier term
		return nil, s.notReady()
	}
	return json.Marshal(lacksReply{s.self, v.Term})
}

// judgeLack decides about a floor that v does not hold. A follower or a deposed leader may just be behind. But what a replica
// lacks while it still leads, the shard lacks, so that replica stops itself and both its peers.
func (s *session) judgeLack(v *view, floor stream.Entry) {
	if s.stillLeads(v) {
		s.lostEntry.note(v, raft.Position(floor))
		s.tellLack(raft.Position(floor), func(lacksReply) bool { return false })
	}
}

func (s *session) commitsIn(v *view) bool { return v.leader == s.self && v.Commit.Term == v.Term }

// stillLeads reports whether a voter is still in the term that the replica leads in v. No later term has then saved anything.
func (s *session) stillLeads(v *view) bool {
	return s.commitsIn(v) && s.tellLack(raft.Position{}, func(r lacksReply) bool { return r.Term == v.Term && r.Seat != v.excluded })
}

// tellLack calls both peers, and reports whether a reply was enough. It waits for no other then.
func (s *session) tellLack(lost raft.Position, isEnough func(lacksReply) bool) bool {
	ctx, cancel := context.WithTimeout(s.Ctx, confirmTimeout)
	defer cancel()
	request, _ := json.Marshal(lost) // two numbers
	for answer := range s.askPeers(ctx, lacksCall, request) {
		var reply lacksReply
		if json.Unmarshal(answer, &reply) == nil && isEnough(reply) {
			return true
		}
	}
	return false
}
