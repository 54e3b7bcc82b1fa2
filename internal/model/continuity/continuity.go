// Package continuity tells whether a shard's log still holds the entries that it had at an earlier time.
//
// A log is known by its outline: some committed entries, in order, which end with the last. When a shard starts
// from disks that may be old, its term leaps by a random amount, so two histories use different terms from where
// they part. An outline has the entries on both sides of each leap.
//
// For example, an export has recorded that entry 100 has the term 7. The log now has the term 7 through entry 90, and
// 5,000 from entry 91 on. [Holds] finds that the two have [Diverged], so that export may be the only copy of some
// writes. Only [Held] ever lets a copy go.
package continuity

import "slices"

// MinLeap is the least by which a term leaps. An election raises it by one.
const MinLeap = 1 << 10

// A Verdict says whether a log holds an earlier one. Only Held lets a copy of the earlier one go.
type Verdict int

const (
	// Unknown means that one log is not known, or that the later one is shorter. It may only be behind.
	Unknown Verdict = iota
	// Forgotten means that the log lacks the leaps that would tell.
	Forgotten
	// Diverged means that neither log is the start of the other.
	Diverged
	// Held means that the log has every entry of the earlier one.
	Held
)

func (v Verdict) String() string { return [...]string{"unknown", "forgotten", "diverged", "held"}[v] }

// MayBeLost reports whether no later look will show the entries to be held.
func (v Verdict) MayBeLost() bool { return v == Forgotten || v == Diverged }

type entry = struct{ Term, Index uint64 }

// Holds compares the outline of a log with an earlier one. The first has every leap after the index forgot.
func Holds[E ~entry](log []E, forgot uint64, earlier []E) Verdict {
	if len(log) == 0 || len(earlier) == 0 {
		return Unknown
	}
	// Within one history, terms never fall.
	var before, after entry
	rest := log
	for _, e := range earlier {
		e := entry(e)
		next := slices.IndexFunc(rest, func(own E) bool { return entry(own).Index >= e.Index })
		if next < 0 {
			if e.Term < entry(log[len(log)-1]).Term {
				return Diverged
			}
			return Unknown
		}
		if next > 0 {
			before = entry(rest[next-1])
		}
		rest, after = rest[next:], entry(rest[next])
		if e.Term < before.Term || e.Term > after.Term || e.Index == after.Index && e.Term != after.Term {
			return Diverged
		}
	}
	end := entry(earlier[len(earlier)-1])
	if before != (entry{}) && end.Index < forgot && end.Term < after.Term && after.Term-before.Term >= MinLeap {
		return Forgotten
	}
	return Held
}
