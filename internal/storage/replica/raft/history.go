package raft

// A Question is what a replica asks the map. The answer is the shard's Row.
type Question struct {
	// Voids says that no reseed which is under way may be recorded afterwards.
	Voids bool
	// thaws is the reseed for which the replica was frozen when it asked, if it gives that up.
	thaws HistoryID
}

// Question returns what the replica has to ask now, if anything.
// One that is frozen asks for the outcome, and with giveUp makes sure that there will be none.
func (n *Node) Question(giveUp bool) (_ Question, ok bool) {
	switch {
	case n.state.Frozen != 0 && giveUp:
		return Question{Voids: true, thaws: n.state.Frozen}, true
	case n.state.Frozen != 0:
		return Question{}, true
	case n.role == Recovering && !n.recovery.asked && n.mapObstacle == NoObstacle:
		return Question{Voids: true}, true
	default:
		return Question{}, n.MeetsStranger() || n.Obstacle() != NoObstacle
	}
}

// Placed takes the map's answer to a Question. The caller asks one at a time.
func (n *Node) Placed(q Question, row Row) {
	through, known := row.Continues(n.state.History.ID)
	wasStopped := n.mapObstacle == OtherFounding && n.state.Frozen == 0
	n.mapObstacle = NoObstacle
	switch isCurrent := row.IsCurrent(n.state.History.ID); {
	case row.Founding.Excludes(n.state.History.Founding):
		n.meetOtherFounding(q, row)
	case wasStopped:
		n.outcome = Restart
	case isCurrent && n.state.Frozen == 0:
		n.state.History.Learn(row.Reseed.History)
		for seat := range n.peers {
			n.peers[seat].isStranger = false // it is for them to ask
		}
		if row.Mark.IsNamed() { // all its peers may have disks from before that version too
			n.agreeOnVersion(NamesNodes)
		}
		n.begin(row.Reseed)
		n.learnRoster(row.Mark)
		n.recovery.asked = n.recovery.asked || q.Voids
		if mark := row.Least(); n.recovery.mark.Less(mark) {
			n.recovery.mark = mark
		}
		n.reseat()
		n.plan()
		n.recover()
	case isCurrent, !known:
		if !isCurrent {
			n.mapObstacle = MapOlder
		}
		if q.thaws != 0 && q.thaws == n.state.Frozen {
			n.thaw()
		}
	case n.state.Salvages && !n.state.Seeds && !n.isSeedOf(row.Reseed): // its store is not what its entries make
		n.outcome = GivenUp
	case n.mayBeOffBranch(row) && !n.isSeedOf(row.Reseed):
		n.outcome = GivenUp
	case n.reach() <= through && n.mayHoldLostTail(row.Reseed, through):
		n.outcome = LogGivenUp
	case n.reach() <= through || n.isSeedOf(row.Reseed):
		n.join(row.Reseed)
	case row.HasAllOf(n.state.History.ID): // the seed should have had all that it has
		n.outcome = Contradicted
	default:
		n.outcome = GivenUp
	}
}

// reach returns the last entry that this disk takes for committed.
func (d *durable) reach() uint64 { return max(d.commit, d.stored, d.mended) }

// mayHoldLostTail reports whether the log ends in entries that an override has given up, and that may have been saved.
// A power cut can make a replica forget that they were committed.
func (d *durable) mayHoldLostTail(r Reseed, through uint64) bool {
	last := d.log.last
	isKept := last.Index <= through || last.Term == r.After.Term && last.Index <= r.After.Index
	return !isKept && r.History.LostAt != d.state.History.LostAt && d.state.Frozen != r.History.ID
}

// isBlank reports whether the disk holds nothing of any history.
func (d *durable) isBlank() bool {
	return d.state.Lost && d.log.last.Index == 0 && d.reach() == 0 && d.state.Frozen == 0
}

// enter makes the disk one of another history. The caller then gives the store its name, and calls Stamped.
func (d *durable) enter(h History) {
	d.state.Former, d.state.History = &Ancestor{ID: d.state.History.ID, Through: d.reach()}, h
	if !h.ID.IsFounding() {
		d.state.Joined = [Size]uint64{} // nobody has recovered in it yet
	}
}

// enterBy is enter, but remembers the last recovery of a replica that the reseed has left out.
// Only that can tell a disk which returns to its seat that another has been there.
func (d *durable) enterBy(r Reseed) {
	joined := d.state.Joined
	d.enter(r.History)
	if out := r.Roster.Out(); out != None {
		d.state.Joined[out] = joined[out]
	}
}

// Stamped says that the store names the log's history.
func (d *durable) Stamped() { d.state.Former = nil }

// sharesHistory reports whether a message may have any effect. A blank disk takes the sender's history.
func (n *Node) sharesHistory(m Message) bool {
	own := &n.state.History
	if n.isBlank() && own.ID.IsFounding() && own.ID < m.History.ID {
		n.enter(m.History)
		// What peers or the map have said was of the other history.
		n.newest, n.recovery = Roster{}, recovery{hasAskedWriters: n.recovery.hasAskedWriters, saved: n.recovery.saved}
	}
	shares := own.ID == m.History.ID || own.ID.IsFounding() && m.History.ID.IsFounding() && n.sharesFounding(m)
	if p := &n.peers[m.From]; m.Node == p.node {
		p.history, p.term, p.isStranger = m.History.ID, m.Term, !shares
	}
	if shares {
		own.Learn(m.History)
		n.learnOldOverride(m)
	}
	return shares
}

// An Outcome is why a Node must not be used any more.
type Outcome int

const (
	// GoesOn is the usual case.
	GoesOn Outcome = iota
	// Restart means that the caller must save the Update, and then start the replica again.
	Restart
	// GivenUp means that the shard has gone on without entries that this disk holds. The caller must not save
	// the Update. It may start the replica again with a blank disk.
	GivenUp
	// LogGivenUp is GivenUp for the log alone. The store holds nothing of those entries, and stays.
	LogGivenUp
	// Contradicted means that two disks of one history have committed different entries. Each may lack what
	// the other has saved. The caller must not save the Update.
	Contradicted
)

// Outcome returns the first that the Node has met.
func (d *durable) Outcome() Outcome { return d.outcome }
