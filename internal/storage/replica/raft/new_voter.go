package raft

// Recovery needs both other voters, because an earlier process may have made a promise to either. A replica that has just
// been added would therefore wait for ever if one of them died at that moment. But a process that was already running
// before its addition was committed can have forgotten no promise that still matters:
//
//   - Its predecessors made their promises under earlier rosters. Both members of the pair that came after those rosters
//     committed that pair, so either member's log has every entry that a predecessor helped to commit. Both members had
//     then also left every term in which a predecessor's vote or entries could count.
//   - Under the new roster, only this process has made promises.
//
// So it recovers from either member alone. It needs proof that it is older than the addition, since it may as well be
// an old disk that is catching up on an addition of long ago. The addition is committed only once both members of the
// pair hold it, and a replica that has recovered never lacks an entry that it has helped to commit. So the proof is one
// reply, from a member that had recovered, whose log did not yet have the addition.
//
// The same holds while the addition is not known to be committed, so that a leader whose partner has just died can
// stand in with the new voter. Then the map must confirm the history, as for any replica that starts beside a pair.

// A witness records that a peer had recovered, and the last roster in its log, at a time after this replica's start.
type witness struct {
	hasReplied bool
	roster     uint64
}

// noteWitness takes a peer's reply. A request would not do, since it may be older than this start.
func (n *Node) noteWitness(reply Message) {
	if w := &n.peers[reply.From].witness; !w.hasReplied && reply.Role != Recovering && !n.hasBadDisk(reply.From, reply.Status) {
		*w = witness{hasReplied: true, roster: reply.LastRoster.Index}
	}
}

// isNewVoter reports whether the last roster has added this replica since its start, and source can supply that roster.
func (n *Node) isNewVoter(committed, last Roster, source int) bool {
	if !last.Full || last.Seat != n.self || last.Nodes[n.self] != n.id {
		return false
	}
	if committed != last && (committed.Out() != n.self || committed.IsFixed()) { // nobody stands in for one of a fixed pair
		return false
	}
	if reply := n.recovery.replies[source]; !n.recovery.heard[source] || reply.Role == Recovering || reply.LastRoster != last {
		return false
	}
	for _, peer := range Peers(n.self) {
		p := &n.peers[peer]
		if w := p.witness; w.hasReplied && p.node == last.Nodes[peer] && w.roster < last.Index && w.roster <= committed.Index {
			return true
		}
	}
	return false
}
