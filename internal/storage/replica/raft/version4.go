package raft

// A version names the kinds of entries, messages and files that a release can read. A shard uses a version only once
// a replica has heard all three say that they know it. That replica saves the fact in its State, and every message
// spreads it. So it never goes back, whatever is trimmed or lost, and it arrives no later than any entry that needs it.
//
// The rest of this file converts the disks of version 4, as release fd531f7c and those before it have left them. Their
// replicas recover and elect a leader by the rules of that version, which needs no map. The leader calls MayUpgrade
// once it reaches both peers and the map exists. Until then, as while one replica is down, the shard serves at version 4.

// An OldOverride is the last that a shard had before version 5. A replica that has lost its log learns it from a peer.
type OldOverride struct {
	// Term is the first of its era, or 0 if there has been none.
	Term   uint64
	Absent int
}

// vet follows a recovery.
func (n *Node) vet() {
	if h := n.state.History; !h.ID.IsVetted() && n.role != Recovering {
		n.enter(h.WithID(h.ID.Vetted()))
	}
}

// learnOldOverride takes it from a peer of the same history, for a log that has been lost.
func (d *durable) learnOldOverride(m Message) {
	if m.Override.Term > d.state.Override.Term {
		d.state.Override, d.state.EraBegan = m.Override, m.EraBegan
	}
}

// sharesFounding is sharesHistory for two founding ids that differ. The disk of the lower is given up,
// for a peer that has recovered or for two that agree.
func (n *Node) sharesFounding(m Message) bool {
	own := n.state.History.ID
	if own.Admits(m.History.ID, max(n.state.Version, m.Version)) {
		return true
	}
	isSeconded := m.From != n.self && n.peers[Third(n.self, m.From)].history.IsBranchOf(m.History.ID)
	if own < m.History.ID && n.state.Frozen == 0 && (m.Role != Recovering || isSeconded) {
		n.outcome = GivenUp
	}
	return false
}

// MayUpgrade raises the shard's version to what all three replicas know. The cluster's map must exist.
func (n *Node) MayUpgrade() {
	common := n.knows
	if !n.state.History.ID.IsVetted() {
		common = 0
	}
	for _, peer := range Peers(n.self) {
		if p := &n.peers[peer]; p.reachable && p.history == n.state.History.ID {
			common = min(common, p.status.Knows)
		} else {
			common = 0 // it may come back with an older release
		}
	}
	n.agreeOnVersion(common)
}

// agreeOnVersion raises the replica's version to one that its shard has reached.
func (n *Node) agreeOnVersion(heard uint64) {
	if version := min(heard, n.knows); version > n.state.Version {
		n.state.Version = version
		for _, peer := range Peers(n.self) {
			n.peers[peer].hello = n.peers[peer].hello || n.peers[peer].reachable
		}
	}
}
