package raft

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
	isJudged := s.branch.Index > s.through && Era(log.Term) > Era(s.branch.Term)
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
