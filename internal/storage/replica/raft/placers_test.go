package raft_test

import (
	"cmp"
	"slices"

	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// This file has a shard's dealings with the map, as packages replica and override have them.

func (s *shard) row() clustermap.Row { return s.placers.Rows[0] }

// A question is on its way to the map, or back.
type question struct {
	raft.Question
	from     *replica
	reply    placer.Reply
	answered bool
}

// ask returns a new question, or nil if the replica has one in flight or none to ask.
func (s *shard) ask(r *replica, givesUp bool) *question {
	if r.node == nil || r.question != nil || r.knows != 0 && r.knows < raft.NamesNodes {
		return nil
	}
	if q, ok := r.node.Question(givesUp); ok || r.hasRecovered() && r.disk.state.Version < raft.NamesNodes {
		r.question = &question{Question: q, from: r}
	}
	return r.question
}

func (s *shard) serve(q *question) {
	s.placers.Apply(clustermap.Update{Voids: q.Voids})
	q.reply, q.answered = placer.Reply{Row: s.row(), MayUpgrade: s.placers.IsOpen}, true
}

// hear delivers the map's reply, if the replica still waits for it.
func (s *shard) hear(q *question) {
	if q.from.question != q {
		return
	}
	q.from.question = nil
	s.do(q.from, "hears from the map", func(n *raft.Node) {
		if q.reply.MayUpgrade {
			n.MayUpgrade()
		}
		n.Placed(q.Question, q.reply.Row.Row)
	})
}

// consult has a replica ask the map and hear the answer, and reports whether that has changed it.
func (s *shard) consult(r *replica, givesUp bool) bool {
	q := s.ask(r, givesUp)
	if q == nil {
		return false
	}
	before := r.node.Status()
	s.serve(q)
	s.hear(q)
	return r.node != nil && r.node.Status() != before
}

// reportOf returns what a replica could tell the map, or nil.
func reportOf(r *replica) *clustermap.Report {
	if !r.hasRecovered() || r.node.Roster().Term == 0 {
		return nil
	}
	return &clustermap.Report{History: r.disk.state.History, Roster: r.node.Roster()}
}

// A reseed is under way.
type reseed struct {
	clustermap.Record
	// frozen and disks hold, by seat, what those that take part have said and what they had then.
	frozen [raft.Size]raft.Disk
	disks  [raft.Size]disk
	// keeps is a write that the history must have, since sound disks that take part have it.
	keeps stamp
}

// newReseed notes the row's revision.
func (s *shard) newReseed() *reseed {
	s.incarnations++
	r := &reseed{Record: clustermap.Record{Revision: s.row().Revision}}
	r.Reseed.History.ID = logid.NewHistoryID(s.incarnations * 0x9E3779B97F4A7C15)
	return r
}

// freezeAsSeed begins the reseed in which a learner stands in for one of a pair, or returns nil.
func (s *shard) freezeAsSeed(seed *replica) *reseed {
	if seed.node == nil || !s.row().IsCurrent(seed.disk.state.History.ID) {
		return nil
	}
	r, ok := s.newReseed(), false
	r.Parent, r.disks[seed.seat] = seed.disk.state.History.ID, seed.disk
	s.do(seed, "freezes as a seed", func(n *raft.Node) { r.Reseed, ok = n.FreezeAsSeed(r.Reseed.History.ID) })
	if !ok {
		return nil
	}
	return r
}

func (s *shard) learnerOf(r *reseed) *replica {
	roster := r.Reseed.Roster
	return s.replica(roster.Nodes[raft.Third(roster.Out(), s.replica(r.Reseed.Seed).seat)])
}

// isCopied reports whether the seed of such a reseed may send its record.
func (s *shard) isCopied(r *reseed) bool {
	seed, seat := s.replica(r.Reseed.Seed), s.learnerOf(r).seat
	if seed.node == nil || seed.disk.state.Frozen != r.Reseed.History.ID {
		return false
	}
	seed.node.Greet(seat)
	return seed.node.IsCopied(seat)
}

// freezeLearner completes such a reseed, if its learner must freeze too, and reports whether it may be recorded.
func (s *shard) freezeLearner(r *reseed) (ok bool) {
	seed, learner := s.replica(r.Reseed.Seed).node, s.learnerOf(r)
	switch {
	case seed == nil:
		return false
	case !seed.NeedsFrozenLearner():
		return true
	case learner.node == nil:
		return false
	}
	s.freeze(r, learner)
	completed, ok := seed.WithLearner(r.Reseed, r.frozen[learner.seat])
	if ok {
		r.Reseed = completed
	}
	return ok
}

// freeze has a running replica take part in a reseed. If it was the seed of another, it forgets that.
func (s *shard) freeze(r *reseed, member *replica) {
	s.spoiled[member.id] = s.spoiled[member.id] || member.disk.state.Frozen != 0
	s.do(member, "freezes", func(n *raft.Node) { r.frozen[member.seat] = n.Freeze(r.Reseed.History.ID) })
	r.disks[member.seat] = member.disk
	r.Abandons = append(r.Abandons, member.disk.state.History.ID)
}

// decide completes an override's record. nodes names the seats that take no part.
func (s *shard) decide(r *reseed, nodes [raft.Size]raft.NodeID, salvages bool) {
	for seat, d := range r.frozen {
		if d.Node != 0 {
			nodes[seat] = d.Node
		}
	}
	history := raft.History{ID: r.Reseed.History.ID, LostAt: int64(s.incarnations)}
	// In a walk's first steps, all that take part may know of no founding. The operator then gives up any earlier one.
	for _, d := range r.frozen {
		history.Founding = max(history.Founding, d.History.Founding)
	}
	if slices.ContainsFunc(r.frozen[:], func(d raft.Disk) bool { return d.History.Founding == s.row().Founding }) || history.Founding == 0 {
		history.Founding = cmp.Or(s.row().Founding, history.Founding, s.newFounding())
	}
	if history.Founding != s.row().Founding {
		r.GivesUp = slices.Clone(s.foundings)
	}
	r.Reseed, r.Parent = raft.Override(s.row().Row, history, nodes, r.frozen, salvages)
}

// record delivers a reseed's record, and reports whether the map has taken it.
func (s *shard) record(r *reseed) bool {
	s.placers.Apply(clustermap.Update{Record: &r.Record})
	if !s.row().IsCurrent(r.Reseed.History.ID) {
		return false
	}
	s.beginHistory(r, &r.disks[s.replica(r.Reseed.Seed).seat])
	return true
}
