package raft

import (
	"cmp"
	"slices"
)

// A Log is the outline of a replica's log: its terms and rosters, without any data.
type Log struct {
	base Base
	last Position
	// terms holds the first position of each term after base, and rosters every Roster there.
	terms   []Position
	rosters []Roster
}

// NewLog returns a log that holds nothing after base.
func NewLog(base Base) Log { return Log{base: base, last: base.Position} }

// Last returns the position at which the log ends.
func (l *Log) Last() Position { return l.last }

// Add puts e at its index, and drops any entries that were there or later.
// The index must lie after the base, and at most one past the end. A roster must be well formed.
func (l *Log) Add(e Entry) {
	if e.Index <= l.last.Index {
		l.terms = slices.DeleteFunc(l.terms, func(p Position) bool { return p.Index >= e.Index })
		l.rosters = slices.DeleteFunc(l.rosters, func(r Roster) bool { return r.Index >= e.Index })
	}
	if len(l.terms) == 0 || l.terms[len(l.terms)-1].Term != e.Term {
		l.terms = append(l.terms, e.Position)
	}
	if r, _ := e.Roster(); r.Index > 0 {
		l.rosters = append(l.rosters, r)
	}
	l.last = e.Position
}

// At returns the position of an index from the base to the end.
func (l *Log) At(index uint64) Position {
	if index == l.base.Index {
		return l.base.Position
	}
	i := len(l.terms) - len(l.termsAfter(index)) - 1
	return Position{Term: l.terms[i].Term, Index: index}
}

// termsAfter returns the first position of each term that begins after an index.
func (l *Log) termsAfter(index uint64) []Position {
	i, _ := slices.BinarySearchFunc(l.terms, index+1, func(p Position, index uint64) int {
		return cmp.Compare(p.Index, index)
	})
	return l.terms[i:]
}

// Holds reports whether p is one of the log's entries, or its base.
func (l *Log) Holds(p Position) bool {
	return p.Index >= l.base.Index && p.Index <= l.last.Index && l.At(p.Index) == p
}

// rosterAt returns the last roster up to index.
func (l *Log) rosterAt(index uint64) Roster {
	for _, r := range slices.Backward(l.rosters) {
		if r.Index <= index {
			return r
		}
	}
	return l.base.Roster
}

// RosterIndexes holds those of a log's latest rosters, the last first, and then zeros.
type RosterIndexes [8]uint64

// RulesOut reports whether there is known to be no roster after one index, through another.
func (r RosterIndexes) RulesOut(after, through uint64) bool {
	i := slices.IndexFunc(r[:], func(index uint64) bool { return index <= through })
	return i >= 0 && 0 < r[i] && r[i] <= after
}

func (l *Log) rosterIndexes(through uint64) (indexes RosterIndexes) {
	for i := range indexes {
		if indexes[i] = l.rosterAt(through).Index; indexes[i] <= l.base.Index {
			break
		}
		through = indexes[i] - 1
	}
	return indexes
}

func (l *Log) baseAt(index uint64) Base { return Base{l.At(index), l.rosterAt(index)} }

// trim moves the base forward to index.
func (l *Log) trim(index uint64) {
	base := l.baseAt(index)
	var terms []Position
	if index < l.last.Index {
		terms = append(terms, l.At(index+1))
	}
	later := slices.DeleteFunc(l.terms, func(p Position) bool { return p.Index <= index+1 })
	l.base, l.terms = base, slices.Concat(terms, later)
	l.rosters = slices.DeleteFunc(l.rosters, func(r Roster) bool { return r.Index <= index })
}
