package raft

import (
	"kestrelgrid.example/sluice/internal/model/continuity"
	"kestrelgrid.example/sluice/internal/model/logid"
)

// If two disks go back in time and nobody notices, the shard saves other entries at indexes that it had used.
// A disk that has the first ones may return, however much later. The two histories must then not be mixed.
//
// Left alone, both would count up the same terms, and so pass for each other. But two disks are bad at once only if
// two replicas recover at once. So when those meet, the term leaps by a random amount. A replica remembers where its
// committed entries leap, also once they are trimmed, and a position from another history does not fit there.

// A leap skips continuity.MinLeap terms, and fewer than 1<<leapBits more.
const leapBits = 16

// leap returns a term far after the given one. Half of each era is left to elections.
func leap(term, random uint64) uint64 {
	if term%logid.EraTerms > logid.EraTerms/2 {
		return term + 1
	}
	const spread = 0x9E3779B97F4A7C15 // carries every bit into the highest
	return term + continuity.MinLeap + (random+term)*spread>>(64-leapBits)
}

// leapsBetween returns the leaps among the entries after one index, through another.
func (l *Log) leapsBetween(after, through uint64) (leaps []Leap) {
	for _, first := range l.termsAfter(after) {
		if from := l.At(first.Index - 1).Term; first.Index <= through && first.Term-from >= continuity.MinLeap {
			leaps = append(leaps, Leap{Index: first.Index, From: from, To: first.Term})
		}
	}
	return leaps
}

// noteLeaps remembers those among the entries that are about to be committed, through index.
func (d *durable) noteLeaps(index uint64) {
	if leaps := d.log.leapsBetween(d.commit, index); len(leaps) > 0 {
		d.state.Leaps = d.state.Leaps.with(leaps...)
	}
}

// recallOwnLeaps finds those that were forgotten among the entries that the log still has.
func (d *durable) recallOwnLeaps() {
	base := d.log.base.Index
	d.state.Leaps = d.state.Leaps.recall(NewLeaps(base, d.log.leapsBetween(base, d.commit)...), d.commit)
}

// recallLeapsOf takes those that were forgotten from a peer of the same history.
func (d *durable) recallLeapsOf(peer *Status) {
	if peer.Leaps.forgot < d.state.Leaps.forgot && (d.log.Holds(peer.Commit) || d.isHeldBy(peer) == continuity.Held) {
		d.state.Leaps = d.state.Leaps.recall(peer.Leaps, peer.Commit.Index)
	}
}

// HoldsEntries tells whether a replica has committed some entries, given in order. Overrides make no difference to that.
func (s *Status) HoldsEntries(committed ...Position) continuity.Verdict {
	return continuity.Holds(s.Leaps.Outline(s.Commit), s.Leaps.forgot, committed)
}

// isHeldBy tells whether a peer has committed all that this replica has.
func (d *durable) isHeldBy(peer *Status) continuity.Verdict {
	return peer.HoldsEntries(d.state.Leaps.Outline(d.log.At(d.commit))...)
}

// mayGiveWayTo reports whether the log and the store may be replaced by a peer's. If not, they are given up, and so kept.
func (d *durable) mayGiveWayTo(peer *Status) bool {
	if d.isHeldBy(peer).MayBeLost() {
		d.outcome = GivenUp
	}
	d.checkStore(peer.Leaps, peer.Commit)
	return d.outcome != GivenUp
}

// countedTail returns the end of the log, or zero if the replica got all its uncommitted entries as a learner.
// No write counts on a learner's copy, and a cold start does not ask one, so its disk cannot have caused a loss.
func (s *seating) countedTail() Position {
	voted := func(index uint64) bool { return s.has(s.log.rosterAt(index), s.self, s.id) }
	if last := s.log.last; last.Index > s.commit && (voted(s.commit) || voted(last.Index-1)) {
		return last
	}
	return Position{}
}

// checkTail asks for a copy of the uncommitted entries, which end at last, if a cold start has gone on without them.
// They may have been saved, and lost in a return to older disks: a power cut makes a replica forget its last commit.
// An election proves that they were not saved, and so does a cold start for which no other disk took this one's place.
// For an override the map has decided.
func (d *durable) checkTail(last Position, leaps ...Leap) {
	for _, l := range leaps {
		isSkipped := l.Index > d.commit && Position{Term: l.From, Index: l.Index - 1}.Less(last) && last.Term+continuity.MinLeap <= l.To
		if isSkipped && logid.Era(last.Term) == logid.Era(l.To) && d.state.Lost {
			d.unsaved.KeepTail = true
		}
	}
}

// isForeign reports whether a position that a peer has committed contradicts what this replica has, in the same era.
func (d *durable) isForeign(p Position) bool {
	own := d.log.At(d.commit)
	if logid.Era(p.Term) != logid.Era(own.Term) || p.IsAdopted() || own.IsAdopted() {
		return false
	}
	known := []Position{d.log.At(min(max(p.Index, d.log.base.Index), d.commit))}
	if p.Index < d.log.base.Index {
		known = d.state.Leaps.through(d.log.base.Index).Outline(d.log.base.Position)
	}
	return continuity.Holds(known, 0, []Position{p}) == continuity.Diverged
}
