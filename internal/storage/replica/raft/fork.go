package raft

import "slices"

// If two disks go back in time and nobody notices, the shard saves other entries at indexes that it had used.
// A disk that has the first ones may return, however much later. The two histories must then not be mixed.
//
// Left alone, both would count up the same terms, and so pass for each other. But two disks are bad at once only if
// two replicas recover at once. So when those meet, the term leaps by a random amount. A replica remembers where its
// committed entries leap, also once they are trimmed, and a position from another history does not fit there.

const (
	// A leap skips minLeap terms, and fewer than 1<<leapBits more.
	minLeap, leapBits = 1 << 10, 16
	// maxLeaps is how many a replica remembers: the first, which tells shards apart, and the latest.
	// They must fit the log's state on disk.
	maxLeaps = 4
)

// A Leap says that the committed entry at Index has the term To, and the one before it the term From.
type Leap struct {
	Index uint64 `json:"i,omitzero"`
	From  uint64 `json:"f,omitzero"`
	To    uint64 `json:"t,omitzero"`
}

// Leaps holds those that a replica remembers in order, and then zeros.
type Leaps [maxLeaps]Leap

func (l *Leaps) count() int {
	if i := slices.Index(l[:], Leap{}); i >= 0 {
		return i
	}
	return maxLeaps
}

func (l *Leaps) add(leap Leap) {
	count := l.count()
	if count == maxLeaps {
		count = 1 + copy(l[1:], l[2:])
	}
	l[count] = leap
}

// Sides returns the entries before and after each leap.
func (l *Leaps) Sides() (sides []Position) {
	for _, leap := range l[:l.count()] {
		sides = append(sides, Position{leap.From, leap.Index - 1}, Position{leap.To, leap.Index})
	}
	return sides
}

// through returns the leaps up to an index.
func (l *Leaps) through(index uint64) (kept Leaps) {
	for i, leap := range l {
		if leap.Index <= index {
			kept[i] = leap
		}
	}
	return kept
}

// leap returns a term far after the given one. Half of each era is left to elections.
func leap(term, random uint64) uint64 {
	if term%eraTerms > eraTerms/2 {
		return term + 1
	}
	const spread = 0x9E3779B97F4A7C15 // carries every bit into the highest
	return term + minLeap + (random+term)*spread>>(64-leapBits)
}

// noteLeaps remembers those among the entries that are about to be committed, through index.
func (d *durable) noteLeaps(index uint64) {
	for _, first := range d.log.termsAfter(d.commit) {
		if from := d.log.At(first.Index - 1).Term; first.Index <= index && first.Term-from >= minLeap {
			d.state.Leaps.add(Leap{Index: first.Index, From: from, To: first.Term})
		}
	}
}

// isForeign reports whether a position that a peer has committed contradicts what this replica has, in the same era.
func (d *durable) isForeign(p Position) bool {
	own := d.log.At(d.commit)
	if Era(p.Term) != Era(own.Term) || p.IsAdopted() || own.IsAdopted() {
		return false
	}
	known := append(d.state.Leaps.Sides(), d.log.At(min(max(p.Index, d.log.base.Index), d.commit)))
	return slices.ContainsFunc(known, p.excludes)
}

// excludes reports whether no history can have both positions. Within one, terms never fall.
func (p Position) excludes(q Position) bool {
	return p.Index <= q.Index && p.Term > q.Term || p.Index >= q.Index && p.Term < q.Term
}
