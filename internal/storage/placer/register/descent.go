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

// maxColdRounds is how many a value remembers.
const maxColdRounds = 8

// ErrForked says that two members have gone on apart. No round passes while both answer.
var ErrForked = errors.New("the map has gone on in two lines, as when several nodes return on old disks; `sluice status` says how to keep one")

// A ColdRound has continued the value of the round After.
type ColdRound struct {
	Ballot
	After Ballot `json:",omitzero"`
}

// A Descent says where a value comes from.
type Descent struct {
	// Cold holds all cold rounds after Since, in order.
	Cold  []ColdRound `json:",omitempty"`
	Since Ballot      `json:",omitzero"`
	// Chosen is the last round before this value that is known to have been chosen.
	Chosen Ballot `json:",omitzero"`
}

func (d Descent) after(cold ColdRound) Descent {
	if len(d.Cold) == maxColdRounds {
		d.Since, d.Cold = d.Cold[0].Ballot, d.Cold[1:]
	}
	d.Cold = append(slices.Clip(d.Cold), cold)
	return d
}

// isSettled reports whether all the cold rounds are known to be part of a chosen value.
func (d Descent) isSettled() bool {
	return len(d.Cold) == 0 || d.Cold[len(d.Cold)-1].Compare(d.Chosen) <= 0
}

// excludes reports whether the value is known not to descend from a cold or forced round.
func (d Descent) excludes(round Ballot) bool {
	return round.Compare(d.Since) > 0 && !slices.ContainsFunc(d.Cold, func(c ColdRound) bool { return c.Ballot == round })
}

// AreForked reports whether the later of two values lacks something that was chosen before the earlier.
func AreForked(a, b Value) bool {
	if a.Ballot.Compare(b.Ballot) > 0 {
		a, b = b, a
	}
	earlier, later := a.Descent, b.Descent
	lacks := func(c ColdRound) bool { return c.Compare(earlier.Chosen) <= 0 && later.excludes(c.Ballot) }
	wentBack := func(c ColdRound) bool { return c.After.Compare(earlier.Chosen) < 0 && earlier.excludes(c.Ballot) }
	return lacks(ColdRound{Ballot: earlier.Since}) || slices.ContainsFunc(earlier.Cold, lacks) || slices.ContainsFunc(later.Cold, wentBack)
}
