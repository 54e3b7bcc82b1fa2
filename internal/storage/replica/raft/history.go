package raft

import (
	"cmp"
	"math"
	"slices"
)

// A history is one line of a shard's committed entries. A reseed ends it, and begins the next from one replica.
// Every message, log and store names its history. Replicas of different ones do not hear each other, and only the
// cluster's map says which is current.

// A HistoryID is compared only for equality. That of a reseed is random. A shard begins with 0.
type HistoryID uint64

const drawn HistoryID = 1 << 63

// NewHistoryID makes an id of a random number.
func NewHistoryID(random uint64) HistoryID { return HistoryID(random) | drawn }

// IsFounding reports whether no reseed has begun the history. See version4.go for those other than 0.
func (id HistoryID) IsFounding() bool { return id&drawn == 0 }

// A History is what a replica knows of its own.
type History struct {
	ID HistoryID `json:",omitzero"`
	// LostAt is when the shard last gave up what it may have saved, in milliseconds, and LostBy the history which
	// that began. Both are 0 if it never has.
	LostAt int64     `json:",omitzero"`
	LostBy HistoryID `json:",omitzero"`
	// Founding is the one that it descends from.
	Founding Founding `json:",omitzero"`
}

// named returns a history that continues h with no loss.
func (h History) named(id HistoryID) History { return History{id, h.LostAt, h.LostBy, h.Founding} }

// learn completes h, which a disk without its log knows only by id.
func (h *History) learn(same History) {
	if same.LostAt > h.LostAt {
		h.LostAt, h.LostBy = same.LostAt, same.LostBy
	}
	if !h.ID.IsFounding() { // all foundings begin with the same id
		h.Founding = cmp.Or(h.Founding, same.Founding)
	}
}

// An Ancestor is an earlier history. The current one continues its entries through an index.
type Ancestor struct {
	ID      HistoryID
	Through uint64
	// Branch is that of the first store that a reseed has adopted since, if any.
	Branch Position `json:",omitzero"`
	// Lossless says that every reseed since has been.
	Lossless bool `json:",omitzero"`
}

// Everything is the Through of a history that is continued whole.
const Everything = math.MaxUint64

// A Row is what the map records of a shard.
type Row struct {
	// Founding is the shard's, and GivenUp holds those others that an operator has decided against.
	Founding Founding   `json:",omitzero"`
	GivenUp  []Founding `json:",omitempty"`
	// Reseed began the current history. It is zero while the shard has its founding one.
	Reseed Reseed `json:",omitzero"`
	// Ancestors begins with the seed's history.
	Ancestors []Ancestor `json:",omitempty"`
	// Mark is the last committed roster that the shard has reported. No replica recovers with a log that ends before it.
	Mark Roster `json:",omitzero"`
}

// IsCurrent reports whether the shard is in a history.
func (r Row) IsCurrent(id HistoryID) bool {
	return id == r.Reseed.History.ID || id.IsFounding() && r.Reseed.History.ID.IsFounding()
}

// Continues returns the index through which the current history continues an earlier one.
// It knows no history that began after this copy of the map was made.
func (r Row) Continues(id HistoryID) (through uint64, known bool) {
	for _, a := range r.Ancestors {
		if a.ID == id {
			return a.Through, true
		}
	}
	return 0, id.IsFounding()
}

// least returns the position that a log must reach. A rebuilt map may know only that the shard has been founded.
func (r Row) least() Position {
	if r.Mark.Index == 0 && r.Founding != 0 {
		return Position{Index: 1}
	}
	return r.Mark.Position()
}

// hasAllOf reports whether the current history has all that an earlier one had committed.
func (r Row) hasAllOf(id HistoryID) bool {
	return slices.ContainsFunc(r.Ancestors, func(a Ancestor) bool { return a.ID == id && a.Lossless })
}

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
		n.state.History.learn(row.Reseed.History)
		for seat := range n.peers {
			n.peers[seat].isStranger = false // it is for them to ask
		}
		if row.Mark.isNamed() { // all its peers may have disks from before that version too
			n.agreeOnVersion(NamesNodes)
		}
		n.begin(row.Reseed)
		n.learnRoster(row.Mark)
		n.recovery.asked = n.recovery.asked || q.Voids
		if mark := row.least(); n.recovery.mark.Less(mark) {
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
	case row.hasAllOf(n.state.History.ID): // the seed should have had all that it has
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
		own.learn(m.History)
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
