package logid

import "fmt"

// A Position names an entry. Two logs that hold the same position are equal up to it.
type Position struct{ Term, Index uint64 }

// Less reports whether a log that ends at p is worse than one that ends at q.
func (p Position) Less(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

func (p Position) String() string { return fmt.Sprintf("%d/%d", p.Term, p.Index) }

// EraTerms separates the terms after a loss from any that an absent replica can have reached.
const EraTerms = 1 << 32

// Era returns how many times the shard had given up entries before a term.
func Era(term uint64) uint64 { return term / EraTerms }

// Undoes reports whether p has a later term than a committed position, and yet cannot follow it in any log.
// Only an override may do that, and it begins an era. So p is from replicas that have gone on from old disks.
func (p Position) Undoes(committed Position) bool {
	return p.Term > committed.Term && p.Index <= committed.Index && Era(p.Term) == Era(committed.Term)
}

// IsAdopted reports whether p is the end of a store that was ahead of every log when it became a seed.
// Nobody knows that entry's term. It gets the last one before an era, which no leader reaches.
func (p Position) IsAdopted() bool { return p.Term%EraTerms == EraTerms-1 }
