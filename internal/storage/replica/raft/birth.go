package raft

import "kestrelgrid.example/sluice/internal/model/continuity"

// When a shard is split, three heirs, which have stores and no logs, come to hold all of its entries. Its next entry is
// then the cut. The new shard continues the same entries, but has a roster of the heirs at the cut's index.
// That is a reseed without a seed, and without ancestors in the new shard's row.

// A Line says whose committed entries an heir's store holds. The zero value is that of no shard.
type Line struct {
	// History has no ID, since a reseed without a loss continues the line.
	History History
	// In is the id that it then had. Only the map knows whether that is of the same shard.
	In       HistoryID   `json:",omitzero"`
	Override OldOverride `json:",omitzero"`
	EraBegan uint64      `json:",omitzero"`
	// Last is one of those entries, or a later one that is committed.
	Last Position
}

// Line returns that of a replica's committed entries.
func (s *Status) Line() Line {
	return Line{s.History.WithID(0), s.History.ID, s.Override, s.EraBegan, s.Commit}
}

// Holds tells whether a replica has committed all entries of a line, with no override or fork between.
func (s *Status) Holds(l Line) continuity.Verdict {
	if l.History != s.History.WithID(0) {
		return continuity.Diverged
	}
	return s.HoldsEntries(l.Last)
}

// Continues reports whether a replica Holds a line, or else is only behind it. That is no leave to delete a copy.
func (s *Status) Continues(l Line) bool { return !s.Holds(l).MayBeLost() }

// Birth returns the start of the shard that the leader would split off with its next entry.
func (s *Status) Birth(id HistoryID, heirs [Size]NodeID) Reseed {
	roster := Roster{Term: s.Term, Index: s.Last.Index + 1, Seat: None, Full: true, Nodes: heirs, Founding: s.History.Founding}
	return Reseed{History: s.History.WithID(id), After: s.Last, Roster: roster}
}

// Inherit makes an heir's blank log that of the new shard. Its store must be durable through the cut.
// With its parent's leaps, it can tell which entries from before the cut it holds.
//
// isSure says that the cut names this incarnation. That is older than the shard, and so can have forgotten no promise
// to it. It need not recover, and two such replicas begin without the third.
func (n *Node) Inherit(birth Reseed, from Line, leaps Leaps, isSure bool) {
	first := birth.Roster
	n.stored = first.Index
	n.unlogged = unloggedStore{} // an heir has lost no log, and its Line has shown whose entries it holds
	n.enter(birth.History)
	n.reset(Base{first.Position(), first})
	n.state.Lost, n.state.Version = false, NamesNodes
	n.state.Override, n.state.EraBegan = from.Override, from.EraBegan
	n.state.Leaps = leaps.through(first.Index)
	n.enterTerm(first.Term)
	n.reseat()
	if isSure {
		n.recovery.planned, n.recovery.term = true, first.Term
		n.recover()
	}
}
