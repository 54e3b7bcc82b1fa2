package raft

// A version names the kinds of entries, messages and files that a release can read. A shard uses a version only once
// a replica has heard all three say that they know it. That replica saves the fact in its State, and every message
// spreads it. So it never goes back, whatever is trimmed or lost, and it arrives no later than any entry that needs it.

// agreeOnVersion raises the shard's version to a peer's, or to what all three replicas know.
func (n *Node) agreeOnVersion(heard uint64) {
	common := n.knows
	for _, peer := range Peers(n.self) {
		if p := &n.peers[peer]; p.reachable {
			common = min(common, p.status.Knows)
		} else {
			common = 0 // it may come back with an older release
		}
	}
	if version := max(common, min(heard, n.knows)); version > n.state.Version {
		n.state.Version = version
		for _, peer := range Peers(n.self) {
			n.peers[peer].hello = n.peers[peer].hello || n.peers[peer].reachable
		}
	}
}
