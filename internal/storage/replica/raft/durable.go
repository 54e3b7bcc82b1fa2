package raft

// State is what a replica keeps on disk beside its entries.
type State struct {
	Term uint64
	// Vote is the replica that this one voted for in Term, or None.
	Vote int
	Base Base
	// Lost says that the disk is known to be empty, old or damaged. Recovery clears it.
	Lost bool
	// Joined holds the term of each replica's last recovery, as far as this one knows.
	// A replica whose peers know of a later term than its own disk does has an old disk.
	Joined [Size]uint64
	// Version is one that all three replicas know, or 0.
	Version uint64  `json:",omitempty"`
	Leaps   Leaps   `json:",omitzero"`
	History History `json:",omitzero"`
	// Former is the history that the store may still name, and how far it was when the log left that.
	Former *Ancestor `json:",omitzero"`
	// Frozen is the history that the reseed in which the replica takes part would begin, or 0.
	Frozen HistoryID `json:",omitzero"`
	// Seeds says that only this store can begin the history, and that the log has yet to.
	Seeds bool `json:",omitzero"`
	// Salvages says that the store has yet to give up its damaged samples for that.
	Salvages bool `json:",omitzero"`
	// Override and EraBegan are only passed on, to peers of version 4.
	Override OldOverride
	EraBegan uint64 `json:",omitzero"`
}

// NewState returns the state of a blank disk. In a cluster that is not new, such a disk is lost.
func NewState(lost bool) State { return State{Vote: None, Lost: lost} }

// An Update is what must be durable before anything else happens: first Entries, then State.
type Update struct {
	// Entries replace the log from the index of the first one on. PrevTerm is that of the entry before.
	Entries  []Entry
	PrevTerm uint64
	// Reset drops every entry. The log begins anew after State.Base. It never comes with Entries.
	Reset bool
	// KeepTail says that the entries which give way may have been saved, so that they must first be copied aside.
	KeepTail bool
	State    State
	// Commit may be saved lazily, unless SaveCommit is set.
	Commit     Position
	SaveCommit bool
	// Stored is the base that the log would have, if it were trimmed as far as the store allows.
	Stored Base
	// Rosters are those through Commit.
	Rosters RosterIndexes

	earlier saved
}

// saved is what the Update before has left on the disk, apart from entries.
type saved struct {
	State   State
	Commit  Position
	Stored  Base
	Rosters RosterIndexes
}

// Split divides an Update with Entries into one that has only those, and one that has all else.
//
// A replica with notaries saves the second only once they have its Promise. Otherwise it could crash between the two, and
// tell its leader after the restart that it has committed entries of which no notary knows.
func (u Update) Split() (entries, rest Update) {
	entries = Update{
		Entries: u.Entries, PrevTerm: u.PrevTerm, State: u.earlier.State, Commit: u.earlier.Commit, Stored: u.earlier.Stored, Rosters: u.earlier.Rosters,
	}
	entries.State.Version = u.State.Version // they may be of that version
	u.Entries, u.KeepTail = nil, false
	return entries, u
}

// A durable is what a replica's disk holds, or will once the next Update is saved: its State, its log, and how far
// its store is. It knows of no peer and no role.
type durable struct {
	state  State
	log    Log
	commit uint64
	// stored is the index through which the store holds the entries durably.
	stored uint64
	// needed is the index that the store must reach before the log can go on.
	needed uint64
	// mended is the last entry of which a mend has brought the store anything.
	mended uint64
	// unlogged describes the store as it was at the start, if it was beyond the log.
	unlogged unloggedStore
	unsaved  Update
	outcome  Outcome
}

// Update returns what has changed since the last call.
func (d *durable) Update() Update {
	update := d.unsaved
	update.State, update.Commit = d.state, d.log.At(d.commit)
	update.Stored = d.log.baseAt(max(d.log.base.Index, min(d.commit, d.stored)))
	update.Rosters = d.log.rosterIndexes(d.commit)
	d.unsaved = Update{earlier: saved{update.State, update.Commit, update.Stored, update.Rosters}}
	return update
}

// State returns what the next Update will save.
func (d *durable) State() State { return d.state }

// Base returns the index after which the log begins.
func (d *durable) Base() uint64 { return d.log.base.Index }

func (d *durable) commitTo(index uint64) {
	if index <= d.commit || d.state.Frozen != 0 { // a reseed keeps a disk by the commit that it has shown
		return
	}
	// After a crash, a pair would otherwise wait for the replica that is out, or an override would undo a mend.
	if d.log.rosterAt(index).Index > d.commit || d.commit < d.mended && d.mended <= index {
		d.unsaved.SaveCommit = true
	}
	d.noteLeaps(index)
	d.commit = index
	d.noteFounding()
	d.checkStore(d.state.Leaps, d.log.At(index))
}

// reset drops every entry, and begins the log anew after base.
func (d *durable) reset(base Base) {
	d.state.Base, d.log, d.commit = base, NewLog(base), base.Index
	d.unsaved.Reset = true
	d.noteFounding()
}

// add puts an entry in the log, in place of any that were at its index or later.
func (d *durable) add(e Entry) {
	if len(d.unsaved.Entries) == 0 {
		d.unsaved.PrevTerm = d.log.At(e.Index - 1).Term
	}
	d.log.Add(e)
	d.unsaved.Entries = append(d.unsaved.Entries, e)
}

// Mended says that the store may hold the effects of the entries through index, though it has not applied them all.
func (d *durable) Mended(index uint64) {
	if index > d.mended { // a seed gives up a mend that is beyond the commit on its disk
		d.unsaved.SaveCommit = true
	}
	d.mended = index
}

// Needed returns an index that the store cannot reach by this log or a peer's, or 0 if there is none.
// The store must then be refilled from a peer's.
func (d *durable) Needed() uint64 {
	needed := d.log.base.Index
	if d.commit < d.needed {
		needed = d.needed
	}
	if needed <= d.stored {
		return 0
	}
	return needed
}

// Trim drops the entries through index, as far as they are committed and stored.
func (d *durable) Trim(index uint64) {
	index = min(index, d.commit, d.stored)
	if index > d.log.base.Index {
		d.log.trim(index)
		d.state.Base = d.log.base
	}
}
