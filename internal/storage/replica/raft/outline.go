package raft

import "slices"

// An Outline has the terms and the rosters of a log's committed entries. That is all that Raft needs of them.
type Outline struct {
	Base, Last Position
	// Terms holds the first position of each term after Base.
	Terms   []Position
	Rosters []Roster
}

// OutlineAfter returns the log's, if it has a term or a roster that one which ends at last lacks.
func (d *durable) OutlineAfter(last Position) (_ Outline, isNew bool) {
	commit := d.log.At(d.commit)
	if d.state.Version < NamesNodes || commit.Term == last.Term && d.log.rosterAt(d.commit).Index <= last.Index {
		return Outline{}, false
	}
	return Outline{
		Base: d.log.base.Position, Last: commit,
		Terms:   slices.DeleteFunc(slices.Clone(d.log.terms), func(p Position) bool { return p.Index > d.commit }),
		Rosters: slices.DeleteFunc(slices.Clone(d.log.rosters), func(r Roster) bool { return r.Index > d.commit }),
	}, true
}

// Entries returns those after a position, through an index, as far as o has them. All but rosters are empty commands.
func (o *Outline) Entries(after Position, through uint64) (entries []Entry) {
	log := Log{base: Base{Position: o.Base}, last: o.Last, terms: o.Terms, rosters: o.Rosters}
	if !log.Holds(after) {
		return nil
	}
	for index := after.Index + 1; index <= min(through, o.Last.Index); index++ {
		e := Entry{Position: log.At(index), Kind: Command}
		if r := log.rosterAt(index); r.Index == index {
			r.Term = e.Term // version 4 keeps none
			e = rosterEntry(r)
		}
		entries = append(entries, e)
	}
	return entries
}
