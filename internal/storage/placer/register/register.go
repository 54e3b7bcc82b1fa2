package register

import (
	"cmp"
	"slices"
)

// A Ballot names a round. The random Nonce keeps two rounds from sharing one.
type Ballot struct{ Number, Nonce uint64 }

// Compare orders ballots.
func (b Ballot) Compare(other Ballot) int {
	return cmp.Or(cmp.Compare(b.Number, other.Number), cmp.Compare(b.Nonce, other.Nonce))
}

// A Value is what a round has written. The zero value is that of a register which nobody has written.
type Value struct {
	Ballot Ballot
	// Members keep the register. While they change, every round also needs a quorum of the Former ones.
	Members []string `json:",omitempty"`
	Former  []string `json:",omitempty"`
	// Incarnations holds the last that each member is known to have had.
	Incarnations map[string]uint64 `json:",omitempty"`
	Descent      Descent           `json:",omitzero"`
	Data         []byte            `json:",omitempty"`
}

// groups returns the sets of which a round needs a quorum each.
func (v Value) groups() [][]string {
	if len(v.Former) == 0 {
		return [][]string{v.Members}
	}
	return [][]string{v.Members, v.Former}
}

// Everyone returns the Members and the Former ones.
func (v Value) Everyone() []string { return union(v.Members, v.Former) }

// Outline returns all that tells where a value stands among others, and who keeps it.
func (v Value) Outline() Value {
	v.Incarnations, v.Data = nil, nil
	return v
}

func union(sets ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(sets...))))
}

// A Memory says what a member may remember from before its start.
type Memory int

const (
	// Kept is a disk that holds a register, if perhaps an old copy.
	Kept Memory = iota
	// Lost is a disk that is known to be bad.
	Lost
	// Volatile is a member without a disk.
	Volatile
)

// A Promise is a member's answer to Prepare.
type Promise struct {
	Incarnation uint64
	Memory      Memory `json:",omitzero"`
	// Promised is the highest ballot that it has seen. It has promised only if that is the one that was asked for.
	Promised Ballot
	// Accepted has only its Ballot if the asker has this value, and only its Outline if the asker has a later one.
	Accepted Value
	// IsSure says that this value names the member's incarnation.
	IsSure bool
	// Witnessed is a round that the member knows to have been chosen without it.
	Witnessed Ballot `json:",omitzero"`
	// Rivals are nodes that are known to have something which this value lacks. A round asks them too.
	Rivals []string `json:",omitempty"`
}

func majority(members int) int { return members/2 + 1 }

// hasMajority reports whether each group has a majority among the names that pass.
func hasMajority(v Value, passes func(name string) bool) bool {
	return !slices.ContainsFunc(v.groups(), func(group []string) bool {
		others := slices.DeleteFunc(slices.Clone(group), passes)
		return len(group)-len(others) < majority(len(group))
	})
}

// HasQuorum reports whether the members that have answered would suffice for a round after v.
func (v Value) HasQuorum(answers map[string]Promise) bool { return isReadable(v, answers, false) }

// isReadable reports whether the promises show every value that may have been chosen since the latest among them.
// With sureOnly it believes no disk.
func isReadable(latest Value, promises map[string]Promise, sureOnly bool) bool {
	for _, group := range latest.groups() {
		var sure, unsure, lost int
		for _, name := range group {
			switch p, ok := promises[name]; {
			case !ok:
			case p.Witnessed.Compare(latest.Ballot) > 0: // it knows that the register has gone on
			case p.Incarnation == latest.Incarnations[name]:
				sure++
			case p.Memory == Kept && !sureOnly:
				unsure++
			case p.Memory == Lost:
				lost++
			}
		}
		if unsure > 0 && lost == 0 {
			unsure-- // the bad disk may be among them
		}
		if sure+unsure+majority(len(group)) <= len(group) {
			return false
		}
	}
	return hasMajority(latest, func(name string) bool { _, ok := promises[name]; return ok })
}
