package raft

import (
	"cmp"
	"slices"

	"kestrelgrid.example/sluice/internal/model/logid"
)

// A shard that cannot commit goes on by a reseed:
//
//  1. Someone notes the revision of the shard's row in the map.
//  2. The replicas that take part freeze, on disk. They no longer vote, take entries or answer reads.
//  3. The map records the new history, if the revision is unchanged. A replica that thaws or starts raises it.
//  4. Every replica that hears of the record joins the new history, or is given up.
//
// One of a pair loses nothing by that: see stand_in.go. In any other case an operator must accept a loss.

// A Disk is what a frozen replica holds.
type Disk struct {
	Status
	// Terms holds the base of its log, and then the first position of each term.
	Terms []Position
	// Store and Mended are as given to Stored and Mended. Saved is the last entry of which writers were told.
	Store, Mended uint64
	Saved         Position
	// Branch is that of its last committed entry.
	Branch Position
	// Salvages says that its store may have begun to give up samples for an earlier override, and has not ended.
	Salvages bool
	// HadRecovered says that it has forgotten nothing.
	HadRecovered bool
}

// Freeze stops the replica for the reseed that would begin a history.
func (n *Node) Freeze(id HistoryID) Disk {
	n.thawsRecovered = n.role != Recovering || n.state.Frozen != 0 && n.thawsRecovered
	n.state.Frozen, n.role, n.leader, n.recovery.planned = id, Recovering, None, false
	terms := slices.Concat([]Position{n.log.base.Position}, n.log.terms)
	return Disk{
		Status: n.Status(), Terms: terms, Store: n.stored, Mended: n.mended, Saved: n.recovery.saved,
		Salvages: n.state.Salvages, HadRecovered: n.thawsRecovered, Branch: n.ownBranch(),
	}
}

// thaw follows a reseed that will never be recorded. A replica that had recovered has forgotten nothing since.
// Were it to recover again, a seed would wait for the very partner that it has set out to do without.
func (n *Node) thaw() {
	if n.state.Frozen = 0; !n.thawsRecovered {
		n.outcome = Restart
		return
	}
	n.role = Follower
	for _, peer := range Peers(n.self) {
		n.Greet(peer)
	}
}

// Override returns the reseed that keeps the most of some frozen disks, and gives up whatever they lack.
// disks holds two or three by seat, and is zero for one that is absent. nodes names all three.
// Those of another founding than h's count for nothing, and one must be left.
func Override(row Row, h History, nodes [Size]NodeID, disks [Size]Disk, salvages bool) (r Reseed, parent HistoryID) {
	h.LostBy = h.ID
	r = Reseed{History: h, Roster: Roster{Seat: None, Full: true, Nodes: nodes, Founding: h.Founding}, Salvages: salvages}
	latest := max(row.Reseed.Roster.Term, row.Mark.Term)
	var present []Disk
	for seat, d := range disks {
		if d.Node == 0 {
			r.Roster.Seat, r.Roster.Full = seat, false
			continue
		}
		latest, present = max(latest, d.Term, d.Saved.Term, d.History.ID.FirstTerm()), append(present, d)
	}
	present = slices.DeleteFunc(present, func(d Disk) bool { return d.History.Founding.Excludes(h.Founding) })
	parent = slices.MaxFunc(present, func(a, b Disk) int { return a.compareHistory(b, row) }).History.ID
	present = slices.DeleteFunc(present, func(d Disk) bool { return !d.History.ID.IsBranchOf(parent) })

	first := (logid.Era(latest) + 1) * logid.EraTerms
	seed, through := bestLog(present)
	for !seed.hasStore() && (salvages || !slices.ContainsFunc(present, func(d Disk) bool { return d.canRefill(seed, through) })) {
		useless := &present[slices.IndexFunc(present, func(d Disk) bool { return d.Node == seed.Node })]
		useless.Terms, useless.Last, useless.Commit = []Position{{}}, Position{}, Position{}
		seed, through = bestLog(present)
	}
	r.Seed, r.After, r.Through = seed.Node, seed.Last, through
	if ahead := longestStore(present); ahead.Store > seed.Last.Index {
		seed, r.Branch = ahead, cmp.Or(ahead.Branch, trunk)
		// No log has that entry, so a disk that is just as far could not show that it has the same.
		r.Seed, r.After, r.Through = seed.Node, Position{Term: first - 1, Index: seed.Store}, seed.Store-1
	}
	// Beyond the commit, a store that was refilled or mended may have other entries than the log beside it.
	isBeyond := max(seed.Store, seed.Mended) > through
	if r.After.IsAdopted() {
		isBeyond = seed.Mended > seed.Store
	}
	r.Salvages = r.Salvages || seed.Salvages || isBeyond
	r.Roster.Term, r.Roster.Index = leap(first, uint64(h.ID)), r.After.Index+1
	return r, parent
}

// compareHistory orders disks by how late their histories are. One that the map does not know is later than its own,
// but a disk may have joined it and have nothing of it yet. So where it has a log, that decides.
func (d Disk) compareHistory(other Disk, row Row) int {
	rank := func(d Disk) int {
		switch _, known := row.Continues(d.History.ID); {
		case d.Last.Index == 0 && d.Store == 0:
			return 0
		case row.IsCurrent(d.History.ID):
			return 2
		case known:
			return 1
		case d.Store <= d.Last.Index:
			return 2
		default:
			return 3
		}
	}
	return cmp.Or(cmp.Compare(rank(d), rank(other)),
		cmp.Compare(max(d.Last.Term, d.History.ID.FirstTerm()), max(other.Last.Term, other.History.ID.FirstTerm())),
		cmp.Compare(d.Last.Index, other.Last.Index))
}

// bestLog returns the best of the logs that hold the last entry which any disk knows to be committed, and that entry's index.
func bestLog(disks []Disk) (best Disk, committed uint64) {
	best = slices.MaxFunc(disks, func(a, b Disk) int { return cmp.Compare(a.Commit.Index, b.Commit.Index) })
	known := best.Commit
	for _, d := range disks {
		if best.Last.Less(d.Last) && (known.Index == 0 || d.holds(known)) {
			best = d
		}
	}
	return best, known.Index
}

// hasStore reports whether the store reaches the log. If not, it is old or has been lost.
func (d Disk) hasStore() bool { return d.Store >= d.Terms[0].Index }

// canRefill reports whether the disk would be kept, and could then give the seed a store that reaches its log.
// A seed that has to salvage needs its own.
func (d Disk) canRefill(seed Disk, through uint64) bool {
	base := seed.Terms[0]
	reaches := d.Store >= base.Index || d.hasStore() && d.holds(base)
	return reaches && max(d.Commit.Index, d.Store, d.Mended, seed.Mended) <= through && !seed.Salvages
}

func (d Disk) holds(p Position) bool { return p.Index <= d.Last.Index && d.at(p.Index) == p }

// at returns the position of an index up to the end of the log, or zero if that is before the base.
func (d Disk) at(index uint64) Position {
	for _, first := range slices.Backward(d.Terms) {
		if first.Index <= index {
			return Position{Term: first.Term, Index: index}
		}
	}
	return Position{}
}

// isSeedOf reports whether only this disk can begin the history, and still has what it had when it froze.
func (s *seating) isSeedOf(r Reseed) bool {
	isIntact := s.log.last == r.After && s.stored <= r.After.Index || r.After.IsAdopted() && s.stored == r.After.Index
	isNeeded := r.Salvages || r.After.IsAdopted() && s.mended <= r.After.Index
	return r.Seed == s.id && s.state.Frozen == r.History.ID && isIntact && isNeeded
}

// join makes the disk one of the current history. Its uncommitted entries stay, and give way as a deposed leader's do.
func (n *Node) join(r Reseed) {
	if n.state.Frozen == r.History.ID && !r.Lossless {
		n.state.Lost = false // it has promised nothing in this history
	}
	n.state.Seeds = n.isSeedOf(r)
	n.enterBy(r)
	if n.state.Seeds && r.After.IsAdopted() {
		n.reset(Base{Position: r.After})
	}
	n.state.Frozen, n.state.Version = 0, max(n.state.Version, NamesNodes)
	n.state.Salvages = n.state.Seeds && r.Salvages
	n.outcome = Restart
}

// begin adds a history's first entry to a log that ends before it, and commits that.
// If the seed's store is not what the entries make, only the seed does.
func (n *Node) begin(r Reseed) {
	first := r.Roster.Position()
	if first.Index <= n.commit || n.role != Recovering || !n.state.Seeds && (r.Salvages || r.After.IsAdopted()) {
		return
	}
	if !n.log.Holds(r.After) || n.commit > r.After.Index {
		return
	}
	if first.Term > n.state.Term {
		n.enterTerm(first.Term)
	}
	if !n.log.Holds(first) {
		n.add(rosterEntry(r.Roster))
	}
	n.commitTo(first.Index)
	n.state.Seeds = false
}

// IsSeeding reports whether the store has yet to become the one that its peers must copy.
// Until then the replica hands out no entries, since they would make another store than its own.
func (d *durable) IsSeeding() bool { return d.state.Seeds || d.state.Salvages }

// Salvaging returns the index of the entry at which the store is to give up its damaged samples, or 0.
func (d *durable) Salvaging() uint64 {
	if !d.state.Salvages || d.state.Seeds || d.state.Frozen != 0 {
		return 0
	}
	return d.commit
}

// Salvaged says that the store durably holds that entry, and has no damage. The log then begins after it.
func (n *Node) Salvaged() {
	if index := n.Salvaging(); index > 0 && n.stored >= index {
		n.Trim(index)
		n.state.Salvages = false
		n.plan()
		n.recover()
	}
}
