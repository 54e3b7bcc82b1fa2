package raft

import "slices"

// Eras count the overrides of one history, so a higher era is not always the later one. A shard can go on from disks
// that have never heard of an override: by another override, or from copies. Its history then has two branches,
// each with writes that the other lacks. Either way the term has leapt, so each branch has a leap of its own.
//
// No disk shows which branch is the later. But a replica recovers only with its shard, so one that has recovered
// is on the shard's branch, and a disk that returns is not. That disk is given up if the shard's branch has
// an override of its own. In any other meeting of two branches, the replicas halt.

// compareBranches returns false if the sender is, or may be, on another branch than this replica.
func (n *Node) compareBranches(m Message) bool {
	if m.Override.Term == 0 && n.state.Override.Term == 0 || n.conflict != NoConflict {
		return true
	}
	switch own := n.Status(); {
	case own.givesUp(m.Status):
		n.welcome(m)
	case m.givesUp(own):
		if own.Override.Absent != m.From { // that one may have run on, cut off, so only the third is believed
			n.conflict = Overridden
		}
	case m.hasOverrideBeyond(own) && own.hasLeapBeyond(m.Status), n.meetsUnknownEra(m):
		n.conflict = Contradicted
	case n.isGivenUpByHearsay(m):
	case n.doubtsEra(m) && !n.consultThird(m):
	default:
		return true
	}
	return false
}

// givesUp reports whether s is on the shard's branch, and an override there has given up the branch of other.
func (s Status) givesUp(other Status) bool {
	return s.Role != Recovering && other.Role == Recovering && s.hasOverrideBeyond(other) && other.hasLeapBeyond(s)
}

// hasOverrideBeyond reports whether s is known to have an override that other has not committed.
func (s Status) hasOverrideBeyond(other Status) bool {
	return Era(s.Last.Term) > Era(other.Commit.Term) ||
		slices.ContainsFunc(s.Leaps[:], func(l Leap) bool { return l.IsOverride() && other.rulesOut(l) })
}

// hasLeapBeyond reports whether s is known to have committed a leap that other's log lacks.
func (s Status) hasLeapBeyond(other Status) bool {
	return Era(s.Commit.Term) > Era(other.Last.Term) || slices.ContainsFunc(s.Leaps[:s.Leaps.count()], other.rulesOut)
}

// rulesOut reports whether a leap cannot be in the history of s, neither now nor later.
func (s Status) rulesOut(l Leap) bool {
	known := append(s.Leaps.Sides(), s.Commit)
	if Era(s.Last.Term) > Era(l.To) { // otherwise the leap may yet replace it
		known = append(known, s.Last)
	}
	first := Position{l.To, l.Index}
	return !first.IsAdopted() && slices.ContainsFunc(slices.DeleteFunc(known, Position.IsAdopted), first.excludes)
}

// meetsUnknownEra reports whether a disk returns to a running replica from an era that the replica has never heard of.
// The disk may have forgotten where the two have parted, so it must show that it has given up this very history.
func (n *Node) meetsUnknownEra(m Message) bool {
	isShown := m.Override.Absent == n.self && slices.Contains(m.Leaps[:], n.state.Leaps.latest())
	return n.role != Recovering && m.Role == Recovering && Era(m.Last.Term) > Era(n.state.Term) && !isShown
}

// doubtsEra reports whether two replicas start, and the sender has a later era but has forgotten this one's last leap.
// Then either this disk is an old copy, or that one returns from another branch.
func (n *Node) doubtsEra(m Message) bool {
	latest := n.state.Leaps.latest()
	isForgotten := latest != Leap{} && m.Leaps.count() == maxLeaps && !slices.Contains(m.Leaps[:], latest)
	return n.role == Recovering && m.Role == Recovering && !m.Forced && isForgotten && n.Status().predates(m.Status)
}

// consultThird reports whether the third replica lets this one believe a doubtful era. It takes two replicas to commit
// in an era, so one old copy never leaves a disk alone there. If the sender's is alone, the replicas halt.
func (n *Node) consultThird(m Message) bool {
	p := &n.peers[m.From]
	p.status, p.reachable = m.Status, true // for an override, or a third whose era is doubtful too
	switch third := n.peers[Third(n.self, m.From)].status; {
	case third.Incarnation == 0: // not heard yet
		return false
	case third.predates(m.Status):
		n.conflict = Contradicted
		return false
	default:
		return true
	}
}

// predates reports whether s has a log that seems sound, and has yet to enter the era in which other has committed.
func (s Status) predates(other Status) bool {
	return !s.Lost && s.Last.Index > 0 && Era(s.Term) < Era(other.Commit.Term)
}

// isGivenUpByHearsay reports whether a lost disk tells a running replica that it was given up. That disk may have
// heard so from another branch. If it is true, a peer with a log will say it too.
func (n *Node) isGivenUpByHearsay(m Message) bool {
	isNews := m.Override.Absent == n.self && m.Override.Term > n.state.Override.Term
	return n.role != Recovering && isNews && m.HasDoubtfulStore() && !m.Forced
}

// EraTerms lists the terms in which a store's eras began. They show its branch, also when its log is lost.
// A store names an era before it holds any of it, so after two bad disks it may begin one twice.
type EraTerms []uint64

// RuleOut reports whether the store has entered the era of a term, but never by that term.
func (terms EraTerms) RuleOut(began uint64) bool {
	isOfThatEra := func(term uint64) bool { return Era(term) == Era(began) }
	return slices.ContainsFunc(terms, isOfThatEra) && !slices.Contains(terms, began)
}

// conflictOfBranches returns what follows for a store of another branch than that of s, which has an override of its own.
func (s Status) conflictOfBranches() Conflict {
	if s.Role == Recovering {
		return Contradicted
	}
	return Overridden
}
