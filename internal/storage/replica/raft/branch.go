package raft

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/logid"
)

// A store knows its entries only by index, so it is the log that shows on which side of a fork they are. Since the log
// may be lost, the store is also given its branch: a committed entry, after which none of its own leaps.

// An unloggedStore has entries that its log cannot speak for.
type unloggedStore struct {
	branch Position
	// No leap is known among its entries after one index, through its last.
	after, through uint64
}

func (s unloggedStore) mayBeLostIn(log *Status) bool {
	// A store is given its branch before it has that entry. An override may give up the one, and keep the other.
	isJudged := s.branch.Index > s.through && logid.Era(log.Term) > logid.Era(s.branch.Term)
	return log.Leaps.MayLieWithin(s.after, s.through) || !isJudged && log.HoldsEntries(s.branch).MayBeLost()
}

// Branch returns what the store must remember, unless it has a later one.
func (d *durable) Branch() Position { return d.state.Leaps.last() }

// checkStore gives the disk up if a committed log may lack entries that only the store has.
func (d *durable) checkStore(leaps Leaps, commit Position) {
	switch s := d.unlogged; {
	case s.through == 0:
	case s.mayBeLostIn(&Status{Term: d.state.Term, Leaps: leaps, Commit: commit}):
		d.outcome = GivenUp
	case d.commit >= max(s.after, s.through):
		d.unlogged = unloggedStore{}
	}
}

// trunk stands for the branch of a disk that knows of no leap since its shard was founded.
var trunk = Position{Index: 1}

// ownBranch returns that of the last entry which the disk takes for committed.
func (d *durable) ownBranch() Position {
	if d.unlogged.through > 0 {
		return d.unlogged.branch
	}
	return d.Branch()
}

// mayBeOffBranch reports whether the disk may have entries that an adopted store lacks, though that one is longer.
func (d *durable) mayBeOffBranch(row Row) bool {
	own := d.ownBranch()
	return d.reach() > 0 && slices.ContainsFunc(row.Ancestors, func(a Ancestor) bool {
		return a.ID == d.state.History.ID && a.Branch.Index > 0 && a.Branch != own && max(a.Branch.Index, own.Index) > trunk.Index
	})
}

// longestStore passes over a store whose branch both other disks show that they have left.
func longestStore(disks []Disk) (longest Disk) {
	for _, d := range disks {
		store, against := unloggedStore{d.Branch, d.Branch.Index, d.Store}, 0
		for _, other := range disks {
			if other.Node != d.Node && d.Branch.Index > other.Leaps.forgot && store.mayBeLostIn(&other.Status) {
				against++
			}
		}
		if against < Size-1 && d.Store > longest.Store {
			longest = d
		}
	}
	return longest
}
