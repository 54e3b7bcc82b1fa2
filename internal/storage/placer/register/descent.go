package register

import (
	"fmt"
	"slices"
)

// If most disks go back to copies, the register goes on from those, and nobody can tell. A disk from the line that
// was abandoned may return later, and its value may have the higher ballot. It must not undo what was written since.
//
// Two lines can part only at a cold round: one whose quorum rests on disks, since too few members are sure.
// So each value lists the cold rounds that it descends from.

// maxColdRounds is how many a value remembers.
const maxColdRounds = 8

// A Descent says where a value comes from.
type Descent struct {
	// Cold holds the ballots of all cold rounds after Since, in order.
	Cold  []Ballot `json:",omitempty"`
	Since Ballot   `json:",omitzero"`
	// Settled is the last of them that is known to be part of a chosen value, and so of every value after this one.
	Settled Ballot `json:",omitzero"`
}

func (d Descent) last() Ballot {
	if len(d.Cold) == 0 {
		return Ballot{}
	}
	return d.Cold[len(d.Cold)-1]
}

func (d Descent) after(cold Ballot) Descent {
	if len(d.Cold) == maxColdRounds {
		d.Since, d.Cold = d.Cold[0], d.Cold[1:]
	}
	d.Cold = append(slices.Clip(d.Cold), cold)
	return d
}

// areForked reports whether the later of two values lacks something that was chosen before the earlier.
func areForked(a, b Value) bool {
	if a.Ballot.Compare(b.Ballot) > 0 {
		a, b = b, a
	}
	return a.Descent.Settled.Compare(b.Descent.Since) > 0 && !slices.Contains(b.Descent.Cold, a.Descent.Settled)
}

// A ForkError says that two members have gone on apart. No round passes while both answer.
type ForkError struct{ Member string }

func (e *ForkError) Error() string {
	return fmt.Sprintf("the map of %s and another have gone on apart, as when a disk returns that a restore has left behind; "+
		"stop the node that has that disk, and empty it", e.Member)
}
