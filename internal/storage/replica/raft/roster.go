package raft

import (
	"cmp"
	"encoding/binary"
	"errors"
)

// A roster names the node in each seat, and at most one seat that is out. The others are the voters. A roster changes
// by one node at a time, and only once the last change is committed:
//
//	{A,B,C} -> {A,B} -> {A,B,D}
//
// So there are never four voters, any two are a quorum, and every change takes two voters of the roster before it.
// Until a replica knows that its last roster is committed, its voters are the smaller of the last two. The removal
// of C, the addition of D and every election between them therefore need both A and B.
//
// A node that is no voter is a learner. It fetches entries, and counts for nothing.
//
// A pair lets a shard survive a restart while one machine is away. When A restarts, its disk may have lost an entry
// that it committed with C, so A must hear from C. But if C was out, B has taken part in everything.
//
// That holds only if A has not let C stand in for B, which A must ask the map. Three machines cannot keep a map that
// allows both, so their pairs are fixed: nobody stands in. One of such a pair then speaks for the shard all alone.

// The second byte of a roster's data.
const fullFlag, fixedFlag = 1, 2

// rosterEntry returns the entry that makes r the roster.
func rosterEntry(r Roster) Entry {
	e := Entry{Position: r.Position(), Kind: Fence, Replica: r.Seat}
	switch {
	case r.IsNamed():
		e.Kind, e.Replica, e.Data = Seats, 0, []byte{byte(r.Seat - None), 0}
		if r.Full {
			e.Data[1] = fullFlag
		} else if r.Fixed {
			e.Data[1] = fixedFlag
		}
		for _, node := range r.Nodes {
			e.Data = binary.LittleEndian.AppendUint64(e.Data, uint64(node))
		}
		e.Data = binary.LittleEndian.AppendUint64(e.Data, uint64(r.Founding))
	case r.Full:
		e.Kind = Lift
	}
	return e
}

var errBadRoster = errors.New("raft: malformed roster")

// Roster returns the one that e makes. Its Index is 0 if e is of another kind.
func (e Entry) Roster() (Roster, error) {
	r := Roster{Term: e.Term, Index: e.Index, Seat: e.Replica, Full: e.Kind == Lift}
	switch e.Kind {
	case Noop, Command:
		return Roster{}, nil
	case Fence, Lift:
		r.Term = 0
	case Seats:
		if len(e.Data) != 2+8*Size+8 {
			return Roster{}, errBadRoster
		}
		r.Seat, r.Full, r.Fixed = int(e.Data[0])+None, e.Data[1] == fullFlag, e.Data[1] == fixedFlag
		for seat := range r.Nodes {
			r.Nodes[seat] = NodeID(binary.LittleEndian.Uint64(e.Data[2+8*seat:]))
		}
		r.Founding = Founding(binary.LittleEndian.Uint64(e.Data[2+8*Size:]))
	}
	if r.Seat >= Size || r.Seat == None && !r.Full {
		return Roster{}, errBadRoster
	}
	return r, nil
}

// A seating says who votes, by the rosters of a replica's log. It knows of no peer's state, and of no role.
type seating struct {
	durable
	self     int
	id       NodeID
	founders [Size]NodeID
	// newest is the last roster that is known to be committed, also if the log lacks it.
	newest Roster
}

func (s *seating) lastRoster() Roster { return s.log.rosterAt(s.log.last.Index) }

// Roster returns the last one of this log that is known to be committed.
func (s *seating) Roster() Roster { return s.log.rosterAt(s.commit) }

func (s *seating) nodesOf(r Roster) [Size]NodeID {
	if r.IsNamed() {
		return r.Nodes
	}
	return s.founders
}

// has reports whether r makes a node the voter of a seat.
func (s *seating) has(r Roster, seat int, node NodeID) bool {
	return seat != r.Out() && s.nodesOf(r)[seat] == node
}

// Excluded returns the seat that counts in no quorum, or None. To a learner that is its own.
func (s *seating) Excluded() int {
	switch last := s.lastRoster(); {
	case s.nodesOf(last)[s.self] != s.id:
		return s.self
	case last.Full && last.Index > s.commit:
		return last.Seat
	default:
		return last.Out()
	}
}

// Voters returns the node in each seat, and 0 for the one that is Excluded.
func (s *seating) Voters() [Size]NodeID {
	voters := s.nodesOf(s.lastRoster())
	if seat := s.Excluded(); seat != None {
		voters[seat] = 0
	}
	return voters
}

// hasFixedPair reports whether such a pair is in force, or may be.
func (s *seating) hasFixedPair() bool { return s.lastRoster().IsFixed() || s.Roster().IsFixed() }

// ReadSet returns the nodes of which any two show every confirmed entry, if each is in the other's set.
// Nothing is committed without both of a fixed pair, so either may be read beside the node that is out.
func (s *seating) ReadSet() [Size]NodeID {
	if nodes := s.nodesOf(s.lastRoster()); s.hasFixedPair() && nodes[s.self] == s.id {
		return nodes
	}
	return s.Voters()
}

// pairedOut returns the seat that is out, if the last roster is a committed pair, and otherwise None.
func (s *seating) pairedOut() int {
	if last := s.lastRoster(); last.Index <= s.commit {
		return last.Out()
	}
	return None
}

// partner returns the other voter if the last roster is a committed pair with this replica, and otherwise None.
// A replica that is recovering has none, since its disk may be a copy from before the pair ended.
func (e *elector) partner() int {
	if e.pairedOut() == None || e.role == Recovering || e.Excluded() == e.self {
		return None
	}
	return Third(e.self, e.pairedOut())
}

func (e *elector) vouches() int {
	if partner := e.partner(); partner != None {
		return Third(e.self, partner)
	}
	return None
}

// change makes a leader append a roster, unless the last one has yet to be committed.
func (n *Node) change(seat int, full bool, nodes [Size]NodeID) bool {
	if n.role != Leader || n.lastRoster().Index > n.commit {
		return false
	}
	r := Roster{Seat: seat, Full: full}
	if n.state.Version >= NamesNodes {
		r.Nodes, r.Fixed = nodes, n.fixesPairs && !full
		r.Founding = cmp.Or(n.state.History.Founding, n.newFounding)
	}
	n.append(rosterEntry(r))
	n.reseat()
	return true
}

// FixPairs says whether the pairs that this replica makes from now on are fixed.
func (n *Node) FixPairs(fixes bool) { n.fixesPairs = fixes }

// Fence makes a leader take a peer out, if the third replica is there to commit that.
// The caller decides when a peer is away.
func (n *Node) Fence(peer int) {
	last := n.lastRoster()
	if last.Out() == None && n.follows(Third(n.self, peer)) && n.change(peer, false, n.nodesOf(last)) {
		n.peers[peer].answered = false
	}
}

// follows reports whether a peer takes this leader's entries, as far as is known.
func (n *Node) follows(peer int) bool {
	p := &n.peers[peer]
	return p.reachable && p.matched && p.next > n.commit
}

// learnRoster takes one that is committed.
func (s *seating) learnRoster(r Roster) {
	if r.Index > s.newest.Index {
		s.newest = r
	}
	// Whoever committed it may have lost its disk since, and without this nobody could lead.
	if s.newest.IsNamed() && s.log.Holds(s.newest.Position()) {
		s.commitTo(s.newest.Index)
	}
}

// outlook returns the newest roster that is known to be committed, and the last one of the best log that is known.
// If that log lacks the first, its own last roster can never be committed, and is left out.
func (n *Node) outlook() (committed, last Roster) {
	n.learnRoster(n.Roster())
	end, base, last := n.log.last, n.Roster(), n.lastRoster()
	for _, peer := range Peers(n.self) {
		reply := n.recovery.replies[peer]
		if n.role == Recovering && n.recovery.heard[peer] && peer != n.newest.Out() && end.Less(reply.Last) {
			end, base, last = reply.Last, reply.Roster, reply.LastRoster
		}
	}
	if base.Index != n.newest.Index {
		last = n.newest
	}
	return n.newest, last
}

// reseat forgets all about a peer whose seat has gone to another node.
func (n *Node) reseat() {
	_, last := n.outlook()
	for _, seat := range Peers(n.self) {
		if node := n.nodesOf(last)[seat]; node != n.peers[seat].node {
			n.peers[seat], n.recovery.heard[seat] = peer{node: node, next: n.commit + 1}, false
			if n.state.Vote == seat {
				n.state.Vote = n.self // it is spent, and not for the newcomer
			}
		}
	}
}
