package raft

// A refill, a mend or the loss of its log leaves a replica's store ahead of that log. If the other logs are lost then,
// the store has saved entries that no log has. An override must keep those, so the replica adopts its store:
// its log begins anew where the store is. That log is better than any other, and so the peers copy the store.
//
// Nobody knows the term of the store's last entry. It gets the last term before the override's, which no leader reaches.

// tellsAhead is the first version whose messages tell of a store that is ahead, so that peers wait for its adoption.
const tellsAhead = 4

// IsAdopted reports whether p is the end of an adopted store.
func (p Position) IsAdopted() bool { return p.Term%overrideStep == overrideStep-1 }

// ahead returns how far the store is, if that is beyond the log, and otherwise 0.
// It also returns 0 for a store that may hold what an earlier override has given up.
func (n *Node) ahead() uint64 {
	index, best := n.stored, n.log.last
	for _, peer := range Peers(n.self) {
		if p := &n.peers[peer]; p.reachable && best.Less(p.status.Last) {
			best = p.status.Last
		}
	}
	if best == n.log.last && n.stored >= n.log.base.Index { // a better log has whole entries, and a mend brings only parts
		index = max(index, n.mended)
	}
	if index <= n.log.last.Index || Era(best.Term) > max(n.storeEra, Era(n.log.At(n.commit).Term)) {
		return 0
	}
	return index
}

// An extent says how far some replicas have got, at best: their stores that are ahead, their logs, and their commits.
type extent struct {
	ahead, last, commit uint64
	// best is where the best log ends.
	best Position
	// forced says that one of them recovers by an override.
	forced bool
	// knows is the version that all of them know.
	knows uint64
}

func (n *Node) extentWith(peers []Status) extent {
	e := extent{knows: n.knows}
	for _, s := range append(peers, n.Status()) {
		e.ahead, e.last = max(e.ahead, s.Ahead), max(e.last, s.Last.Index)
		e.commit = max(e.commit, s.Commit.Index, s.Stored) // a power cut may have cost a log its last commits
		e.forced, e.knows = e.forced || s.Forced, min(e.knows, s.Knows)
		if e.best.Less(s.Last) {
			e.best = s.Last
		}
	}
	return e
}

// adoptStore decides on a store that is ahead at an override, once it has heard from all who take part.
// Until then, nobody recovers.
func (n *Node) adoptStore() {
	index := n.ahead()
	if index == 0 || !n.isOverriding() || n.conflict != NoConflict || len(n.unsaved.Entries) > 0 {
		return
	}
	var peers []Status
	for _, peer := range Peers(n.self) {
		switch p := &n.peers[peer]; {
		case peer == n.state.Override.Absent:
		case !p.reachable || p.status.Override.Term != n.state.Override.Term:
			n.Greet(peer)
			return
		default:
			peers = append(peers, p.status)
		}
	}
	switch all := n.extentWith(peers); {
	case !all.forced: // the override is an earlier one
	case index <= all.commit, index < all.ahead: // a peer has all that this store has
	case index <= all.last:
		n.conflict = Overridden // that log is as long, but may end in other entries, which were never saved
	case all.knows < tellsAhead:
		n.conflict = Overridden // one could copy this store while another, which has not waited for it, is elected
	case Era(n.state.Override.Term) <= n.storeEra: // or a copy from this store's past would pass for a later one
		n.beginEra(n.storeEra+1, n.state.Override.Absent)
	default:
		n.adopt(Position{n.state.Override.Term - 1, index})
	}
}

func (n *Node) adopt(end Position) {
	n.recovery.force(n.state.Override.Absent)
	n.inherited = 0 // the entries below are the store's own, so checkStore must pass them
	defer func() { n.inherited = end.Index }()
	if n.stored == end.Index {
		n.reset(Base{Position: end})
		return
	}
	// A mend has brought parts of the entries up to the end. Empty ones take their places.
	for index := n.log.last.Index + 1; index <= end.Index; index++ {
		n.add(Entry{Position: Position{end.Term, index}, Kind: Noop})
	}
	n.commitTo(end.Index)
}

// Adopting returns the index through which the store must be flushed to complete an adoption, or 0.
// Until then the replica hands out no entries, since they would make another store than its own.
func (n *Node) Adopting() uint64 {
	if !n.log.last.IsAdopted() || n.log.base.Index == n.log.last.Index {
		return 0
	}
	return n.log.last.Index
}
