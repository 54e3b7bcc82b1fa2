package register

import (
	"errors"
	"slices"
)

// If most disks go back to copies, the register goes on from those, and nobody can tell. So it does among members of
// long ago on their old disks. When the two lines meet, either may have the higher ballot, and must not undo the other.
//
// Two lines can part only at a cold round: one whose quorum rests on disks, since too few members are sure.
// So each value lists the cold rounds that it descends from.
//
// A forced round gives up all that came before it, seen or not, and so begins the list anew. It cannot give up what comes
// later, as a return to copies does. Ballots do not order rounds that share no member, so these rounds record their time.
// See journal/bugs/a-later-map-undoes-a-return-to-copies.md for what a wrong clock does.

// ErrForked says that two members have gone on apart. No round passes while both answer.
var ErrForked = errors.New("the map has gone on in two lines, as when several nodes return on old disks; `sluice status` says how to keep one")

// A ColdRound has continued the value of the round After.
type ColdRound struct {
	Ballot
	After Ballot `json:",omitzero"`
	// At is its time in milliseconds, or 0 if release cbf88cf3 has stored it. Any round with a time came after those.
	At int64 `json:",omitzero"`
}

// A Descent says where a value comes from.
type Descent struct {
	// Cold holds all cold rounds after Since, in order.
	Cold  []ColdRound `json:",omitempty"`
	Since Ballot      `json:",omitzero"`
	// ForcedAt is the time of the forced round Since, like a ColdRound's.
	ForcedAt int64 `json:",omitzero"`
	// Chosen is the last round before this value that is known to have been chosen.
	Chosen Ballot `json:",omitzero"`
}

func (d Descent) after(cold ColdRound) Descent {
	d.Cold = append(slices.Clip(d.Cold), cold)
	return d
}

// lastTime returns that of the last cold or forced round.
func (d Descent) lastTime() int64 {
	if len(d.Cold) == 0 {
		return d.ForcedAt
	}
	return d.Cold[len(d.Cold)-1].At
}

// isSettled reports whether all the cold rounds are known to be part of a chosen value.
func (d Descent) isSettled() bool {
	return len(d.Cold) == 0 || d.Cold[len(d.Cold)-1].Compare(d.Chosen) <= 0
}

// excludes reports whether the value is known neither to descend from a cold or forced round, nor to have given it up.
func (d Descent) excludes(round ColdRound) bool {
	if order := round.Compare(d.Since); order <= 0 {
		return order < 0 && round.At != 0 && round.At >= d.ForcedAt
	}
	_, isListed := slices.BinarySearchFunc(d.Cold, round.Ballot, ColdRound.Compare)
	return !isListed
}

// AreForked reports whether the later of two values lacks something that was chosen before the earlier.
func AreForked(a, b Value) bool {
	if a.Ballot.Compare(b.Ballot) > 0 {
		a, b = b, a
	}
	earlier, later := a.Descent, b.Descent
	lacks := func(c ColdRound) bool { return c.Compare(earlier.Chosen) <= 0 && later.excludes(c) }
	wentBack := func(c ColdRound) bool { return c.After.Compare(earlier.Chosen) < 0 && earlier.excludes(c) }
	forced := ColdRound{Ballot: earlier.Since, At: earlier.ForcedAt}
	return lacks(forced) || slices.ContainsFunc(earlier.Cold, lacks) || slices.ContainsFunc(later.Cold, wentBack)
}
