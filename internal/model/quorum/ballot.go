package quorum

import (
	"math"
	"strconv"

	"kestrelgrid.example/sluice/internal/model/series"
)

// A Voter is a replica's standing, read after the values that it reports. So if
// a peer has begun a new incarnation, either the View shows it, or the peer's
// catch-up will see those values.
type Voter struct {
	// Present says that the replica answered, and was caught up.
	Present bool
	View    View
}

// Voters holds a Voter for each replica.
type Voters [Size]Voter

// Agree reports whether the votes of replicas i and j count together: each was
// cast in the incarnation that the other knew. A vote from an earlier one may be forgotten.
func (v *Voters) Agree(i, j int) bool {
	return v[i].Present && v[j].Present && v[i].View[i] == v[j].View[i] && v[i].View[j] == v[j].View[j]
}

// Quorate reports whether some two replicas agree.
func (v *Voters) Quorate() bool { return v.Agree(0, 1) || v.Agree(1, 2) || v.Agree(2, 0) }

// Unanimous reports whether all three replicas agree.
func (v *Voters) Unanimous() bool { return v.Agree(0, 1) && v.Agree(1, 2) && v.Agree(2, 0) }

// View returns what the voters know together.
func (v *Voters) View() View { return v[0].View.Join(v[1].View).Join(v[2].View) }

// A Vote is what one replica holds for a series and time. The zero Vote is nothing.
type Vote struct {
	Held bool
	Bits uint64
}

// For returns a vote for the value with the given bits.
func For(bits uint64) Vote { return Vote{Held: true, Bits: bits} }

// Contested is the vote of a replica that cannot know what it once voted for.
func Contested() Vote { return For(series.ContestedNaN) }

// IsValue reports whether v is neither nothing nor contested.
func (v Vote) IsValue() bool { return v.Held && v != Contested() }

func (v Vote) String() string {
	switch {
	case !v.Held:
		return "nothing"
	case v == Contested():
		return "contested"
	case v.Bits == series.StaleNaN:
		return "stale"
	default:
		return strconv.FormatFloat(math.Float64frombits(v.Bits), 'g', -1, 64)
	}
}

// Votes holds a Vote for each replica.
type Votes [Size]Vote

// A Verdict is what the votes on one sample prove.
type Verdict int

const (
	// Unknown means that the votes prove nothing.
	Unknown Verdict = iota
	// Saved means that the winner is saved, and so no other value ever will be.
	Saved
	// Tied means that no value is or can be saved, until the winner overwrites
	// the others. That is safe only on a replica that knows no more than the voters.
	Tied
)

// Decide judges the votes on one sample. A tie goes to the lowest bits, as it
// does for readers. It takes all three votes even while a replica is fenced: an old
// disk may bring back an overwritten vote, and must then lead to the same tie.
func (v *Voters) Decide(votes Votes) (winner Vote, _ Verdict) {
	for i := range Size {
		j := (i + 1) % Size
		if v.Agree(i, j) && votes[i].IsValue() && votes[i] == votes[j] {
			return votes[i], Saved
		}
	}
	if v.Unanimous() && votes[0].IsValue() && votes[1].IsValue() && votes[2].IsValue() {
		return For(min(votes[0].Bits, votes[1].Bits, votes[2].Bits)), Tied
	}
	return Vote{}, Unknown
}

// Admit reports whether an operator's choice can win by taking the place of the
// contested votes. A third value cannot: it would only make a tie.
func (votes Votes) Admit(choice Vote) bool {
	support := 0
	for _, v := range votes {
		if v == choice || v == Contested() {
			support++
		}
	}
	return support >= 2
}

// Repair returns what the caught-up replica self should hold.
func (v *Voters) Repair(self int, votes Votes) Vote {
	if winner, verdict := v.Decide(votes); verdict != Unknown {
		return winner
	}
	if own := votes[self]; own.Held {
		return own
	}
	return votes.lowest()
}

// lowest returns the value that a replica which has never voted on a sample takes
// from its peers. Any would be safe: it is as if a write had come late.
func (votes Votes) lowest() (lowest Vote) {
	for _, v := range votes {
		if v.IsValue() && (!lowest.Held || v.Bits < lowest.Bits) {
			lowest = v
		}
	}
	return lowest
}
