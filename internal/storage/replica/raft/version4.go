package raft

// A version names the kinds of entries, messages and files that a release can read. A shard uses a version only once
// a replica has heard all three say that they know it. That replica saves the fact in its State, and every message
// spreads it. So it never goes back, whatever is trimmed or lost, and it arrives no later than any entry that needs it.
//
// The rest of this file converts the disks of version 4, as release fd531f7c and those before it have left them. Their
// replicas recover and elect a leader by the rules of that version, which needs no map. The leader calls MayUpgrade
// once it reaches both peers and the map exists. Until then, as while one replica is down, the shard serves at version 4.

// NamesNodes is the version that has histories, and rosters that name their nodes. Before it a shard asks no map.
const NamesNodes = 5

// An OldOverride is the last that a shard had before version 5. A replica that has lost its log learns it from a peer.
type OldOverride struct {
	// Term is the first of its era, or 0 if there has been none.
	Term   uint64
	Absent int
}

// The founding history of a shard that has had such overrides is the first term of its era. But two overrides that
// did not know of each other began the same era, and nothing on their disks need tell them apart. So a replica that
// has recovered with its shard sets the lowest bit. From version 5 on, a disk that lacks the bit is given up.
const vetted HistoryID = 1

// FoundingHistory returns that of a disk which an earlier release has left in an era.
func FoundingHistory(era uint64) HistoryID { return HistoryID(era * eraTerms) }

// isBranchOf reports whether two ids may name the same history, before version 5.
func (id HistoryID) isBranchOf(other HistoryID) bool {
	return id == other || id.IsFounding() && id&^vetted == other&^vetted
}

// Admits reports whether a disk of this history may use a store or a peer of another id, at a version.
func (id HistoryID) Admits(other HistoryID, version uint64) bool {
	return id == other || version < NamesNodes && id.isBranchOf(other)
}

// firstTerm returns that of a founding history, and 0 for any other.
func (id HistoryID) firstTerm() uint64 {
	if !id.IsFounding() {
		return 0
	}
	return uint64(id)
}

func (id HistoryID) isVetted() bool { return id == 0 || id&vetted != 0 || !id.IsFounding() }

// vet follows a recovery.
func (n *Node) vet() {
	if h := n.state.History; !h.ID.isVetted() && n.role != Recovering {
		n.enter(h.named(h.ID | vetted))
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
	isSeconded := m.From != n.self && n.peers[Third(n.self, m.From)].history.isBranchOf(m.History.ID)
	if own < m.History.ID && n.state.Frozen == 0 && (m.Role != Recovering || isSeconded) {
		n.outcome = GivenUp
	}
	return false
}

// MayUpgrade raises the shard's version to what all three replicas know. The cluster's map must exist.
func (n *Node) MayUpgrade() {
	common := n.knows
	if !n.state.History.ID.isVetted() {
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
