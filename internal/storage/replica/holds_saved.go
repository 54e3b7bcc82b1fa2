package replica

import (
	"context"
	"encoding/json"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/continuity"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

var errLacksConfirmed = fault.New(fault.Unavailable, "its log has gone on without writes that a query server has confirmed; "+
	"bring back the disks that have them, or give them up with `sluice override`")

// holdsConfirmed tells whether the replica has committed an entry that a query server was told is saved.
// A later override counts as that, since an operator has accepted its loss.
//
// So does a stretch whose leaps release cbf88cf3 has forgotten. Servers could not check the shard while it ran that
// release, and its upgrade must not stop what they did until then.
func (v *view) holdsConfirmed(saved raft.Position) continuity.Verdict {
	switch {
	case saved.Index == 0, raft.Era(v.Commit.Term) > raft.Era(saved.Term):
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

// isThirdAway reports whether a leader saves entries that one of its peers may not get for long.
func (v *view) isThirdAway() bool { return !v.peersSuffice || v.excluded != raft.None }

// onAll returns the last entry that a leader knows it would take three bad disks to lose, or zero.
func (v *view) onAll() stream.Entry {
	onAll, fence := v.onBoth, raft.Position{Term: v.Roster.Term, Index: v.Roster.Index}
	if v.excluded != raft.None && fence.Less(onAll) { // a pair starts without asking the third
		onAll = fence
	}
	if onAll.Index == 0 || v.HoldsEntries(onAll) != continuity.Held {
		return stream.Entry{}
	}
	return stream.Entry(onAll)
}

// isBoundBy reports whether the log is known to be one that must hold a floor.
func (v *view) isBoundBy(floor stream.Floor) bool {
	return v.holdsConfirmed(raft.Position(floor.OnAll)) == continuity.Held
}

// A lostEntry is one that a query server has confirmed, and the log has gone on without. No other server may know of it,
// so the replica refuses them all, for as long as that is so.
type lostEntry struct{ shown atomic.Pointer[raft.Position] }

// check is holdsConfirmed, and remembers an entry that is lost. Only a leader can tell that a floor does not bind.
func (l *lostEntry) check(v *view, floor stream.Floor) continuity.Verdict {
	verdict := v.holdsConfirmed(raft.Position(floor.Entry))
	if verdict == continuity.Diverged {
		if !v.isBoundBy(floor) {
			return continuity.Unknown
		}
		l.note(v, raft.Position(floor.Entry))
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
	ctx, cancel := context.WithTimeout(s.ctx, fetchTimeout)
	defer cancel()
	var (
		v      *view
		isHeld bool
	)
	_ = s.await(ctx, func() bool { // v and isHeld say how that ended
		v = s.view.Load()
		if isHeld = s.lostEntry.check(v, req.Floor) == continuity.Held; isHeld {
			return !req.AwaitsAll || v.leader != s.self || !v.onAll().Less(req.Floor.Entry)
		}
		return s.lostEntry.stops(v) || s.commitsIn(v) && v.Term != req.Floor.Term
	})
	switch {
	case isHeld && v.leader != s.self:
		return none, nil
	case isHeld:
		reply := wire.HoldsReply{Leads: true, OnAll: v.onAll()}
		if source := s.store.Load(); req.AsksModulus && source.Applied() >= v.Commit.Index && s.stillLeads(v) {
			reply.Modulus = source.Residue().Modulus
		}
		return reply, nil
	case s.judgeLack(v, req.Floor):
		return wire.HoldsReply{Leads: true, HasGoneBack: true}, nil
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

// judgeLack follows a floor that v does not hold. Any replica may just be behind, but for one that still leads:
// what that one lacks, the shard lacks. Then either all disks have gone back, or the three replicas stop.
func (s *session) judgeLack(v *view, floor stream.Floor) (hasGoneBack bool) {
	if !s.stillLeads(v) {
		return false
	}
	if !v.isBoundBy(floor) {
		return true
	}
	s.lostEntry.note(v, raft.Position(floor.Entry))
	s.tellLack(raft.Position(floor.Entry), func(lacksReply) bool { return false })
	return false
}

func (s *session) commitsIn(v *view) bool { return v.leader == s.self && v.Commit.Term == v.Term }

// stillLeads reports whether a voter is still in the term that the replica leads in v. No later term has then saved anything.
func (s *session) stillLeads(v *view) bool {
	return s.commitsIn(v) && s.tellLack(raft.Position{}, func(r lacksReply) bool { return r.Term == v.Term && r.Seat != v.excluded })
}

// tellLack calls both peers, and reports whether a reply was enough. It waits for no other then.
func (s *session) tellLack(lost raft.Position, isEnough func(lacksReply) bool) bool {
	ctx, cancel := context.WithTimeout(s.ctx, confirmTimeout)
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
