package raft

import "slices"

// An override gives up committed entries, and later entries take their indexes. So a disk that still has the old
// ones, in its log or applied to its store, must not go on. Each override begins a new era of terms, which tells such
// a disk from one that contradicts its shard for no known reason.

// An Override records that an operator has made a shard go on without some disks.
type Override struct {
	// Term is the first term after the override, or 0 if there has been none.
	Term uint64
	// Absent is the replica that was given up, or None if all three take part.
	Absent int
}

// overrideStep separates the terms after an override from any that the absent replica can have reached.
const overrideStep = 1 << 32

// Era returns how many overrides came before a term.
func Era(term uint64) uint64 { return term / overrideStep }

// A Conflict is a difference between what a replica and its shard have committed.
// The caller must stop using a Node that has one, and must not save its Update.
type Conflict int

const (
	// NoConflict is the usual case.
	NoConflict Conflict = iota
	// Overridden means that an override has given up entries that this disk may hold.
	// The replica may start again with a blank disk.
	Overridden
	// Contradicted means that no override explains the difference. Each side may lack what the other has saved.
	Contradicted
	// Superseded means that the shard goes on without an adopted store, which the replica has set out to copy.
	// It must end that refill, and start again from its disk. If the copy is in place by then, it is Overridden.
	Superseded
)

// Conflict returns the first that the Node has met.
func (n *Node) Conflict() Conflict { return n.conflict }

// Override ends the wait that Obstacle reports, and returns true. Committed entries may be lost by it.
// absent is the peer to give up, which must be the only one that does not answer.
// With None, the replica gives up only what lost disks held, and still waits for both peers.
func (n *Node) Override(absent int) bool {
	possible := n.role == Recovering
	if absent != None {
		possible = !n.peers[absent].reachable && n.IsPresent(Third(n.self, absent))
	}
	if !possible || n.Obstacle() == NoObstacle {
		return false
	}
	latest := max(n.state.Term, n.recovery.saved.Term)
	for _, peer := range Peers(n.self) {
		if p := &n.peers[peer]; p.reachable {
			latest = max(latest, p.status.Term) // later only if this replica doubts that era
		}
	}
	n.beginEra(Era(latest)+1, absent)
	return true
}

// beginEra makes an override, and tells the peers.
func (n *Node) beginEra(era uint64, absent int) {
	n.recovery.force(absent)
	n.state.Override = Override{era * overrideStep, absent}
	n.enterTerm(n.leapFrom(n.state.Override.Term)) // replicas that were given up may have begun this era too
	for _, peer := range Peers(n.self) {
		n.Greet(peer)
	}
}

// IsPresent reports whether a peer can take part in an override. One that doubts that it was given up is not
// reachable, since nothing that it says counts. But it will believe the override.
func (n *Node) IsPresent(peer int) bool { return n.peers[peer].reachable || n.peers[peer].doubts }

// isFromGivenUpDisk reports whether the sender has yet to learn that the last override has given it up.
func (n *Node) isFromGivenUpDisk(m Message) bool {
	return m.Override.Term < n.state.Override.Term && n.state.Override.Absent == m.From
}

// isOverriding reports whether the log has yet to get the first entry after an override.
func (n *Node) isOverriding() bool { return n.state.Override.Term > n.log.last.Term }

// overridden returns the absent replica of an override that no leader has yet turned into a fence, or None.
func (n *Node) overridden() int {
	if n.isOverriding() {
		return n.state.Override.Absent
	}
	return None
}

// learnOverride spreads an override. It returns false if either end of the message must first discard its disk.
func (n *Node) learnOverride(m Message) bool {
	own := n.state.Override
	switch {
	case n.conflict != NoConflict:
	case n.isFromGivenUpDisk(m):
		n.welcome(m) // its disk may be blank, and then it recovers from this reply
		return false
	case m.Override.Term < own.Term, m.Override.Term == own.Term && own.Absent != None, m.Override == own:
	case m.Override.Absent == n.self && (n.log.last.Index > 0 || n.stored > 0) && !n.hasRejoined(m):
		n.conflict = Overridden
	case m.Override.Term > own.Term && n.inherited > n.log.last.Index && n.storeTerms.RuleOut(m.overrideBegan()):
		n.conflict = m.conflictOfBranches()
	default:
		n.state.Override, n.recovery.planned = m.Override, false
		if began := m.overrideBegan(); n.role == Recovering && Era(began) > Era(n.state.EraBegan) {
			n.state.EraBegan = began // for a peer that hears of the override from this replica first
		}
	}
	// The peer's log has all that an override kept, and ends before what this one has committed.
	if m.Last.Index <= n.commit && Era(m.Last.Term) > Era(n.log.At(n.commit).Term) {
		n.conflict = Overridden
	}
	return n.conflict == NoConflict
}

// hasRejoined reports whether the store is from after the sender's override, unlike the log. Its era alone does not
// show that, since another branch may have reached the same one. If no term tells, the sender must know of the
// replica's return, and lack entries that the store has.
func (n *Node) hasRejoined(m Message) bool {
	first := m.Override.Term
	isLikely := n.storeEra >= Era(first) && m.Joined[n.self] >= first && n.inherited > m.Last.Index
	return n.state.Override.Term < first && (slices.Contains(n.storeTerms, m.overrideBegan()) || isLikely)
}

// overrideBegan returns the term in which the era of s.Override began, or 0 if that is unknown.
func (s Status) overrideBegan() uint64 {
	if Era(s.EraBegan) != Era(s.Override.Term) {
		return 0
	}
	return s.EraBegan
}

// contradict notes that the replica has committed what the shard, whose log ends at last, has not.
func (n *Node) contradict(last Position) {
	switch {
	case n.conflict != NoConflict:
	case last.IsAdopted(), Era(last.Term) > Era(n.log.At(n.commit).Term):
		n.conflict = Overridden
	default:
		n.conflict = Contradicted
	}
}

// checkStore is called before the log goes on to p. If that lies in a later era, the store must not have got so far
// before the override: it would skip the entries that take the place of those that it has applied.
func (n *Node) checkStore(p Position) {
	switch {
	case Era(p.Term) > Era(n.log.last.Term) && p.Index <= n.inherited:
		n.conflict = Overridden
	case n.copied.IsAdopted() && p.Term > n.copied.Term && p.Index <= n.copied.Index:
		n.conflict = Superseded // that store has returned too late, when its peers had all but recovered
	}
}

// HasDoubtfulStore reports whether the replica's store may hold entries that an override has given up.
// Nobody may copy it.
func (s Status) HasDoubtfulStore() bool { return s.Lost && s.Override.Term > s.Last.Term }
