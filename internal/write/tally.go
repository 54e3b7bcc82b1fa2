package write

import (
	"cmp"
	"slices"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/quorum"
)

// An outcome is the state of one sample for which some replica holds another value.
type outcome struct {
	series  int // the index in the part
	time    int64
	own     quorum.Vote
	votes   quorum.Votes
	winner  quorum.Vote
	verdict quorum.Verdict
}

// A tally holds each replica's latest acknowledgement of one part.
type tally struct {
	voters    quorum.Voters
	conflicts [quorum.Size][]wire.Conflict
	// cutoff is the latest retention cutoff that any acknowledgement has named.
	cutoff int64
}

func (t *tally) add(replica int, ack wire.Ack) {
	slices.SortFunc(ack.Conflicts, compareConflicts)
	t.voters[replica], t.conflicts[replica] = ack.Voter, ack.Conflicts
	if ack.Voter.Present {
		t.cutoff = max(t.cutoff, ack.Cutoff)
	}
}

func compareConflicts(a, b wire.Conflict) int {
	return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.Time, b.Time))
}

// disputes judges the samples that met a conflict anywhere, in the part's order.
// Once the voters are quorate, all other samples from the cutoff on are saved.
func (t *tally) disputes(p *part) []outcome {
	var outcomes []outcome
	for rest := t.conflicts; ; {
		var first *wire.Conflict
		for _, conflicts := range rest {
			if len(conflicts) > 0 && (first == nil || compareConflicts(conflicts[0], *first) < 0) {
				first = &conflicts[0]
			}
		}
		if first == nil {
			return outcomes
		}
		o := outcome{series: first.Series, time: first.Time, own: voteAt(p.series(first.Series).Samples, first.Time)}
		for i, conflicts := range rest {
			if len(conflicts) > 0 && compareConflicts(conflicts[0], *first) == 0 {
				o.votes[i], rest[i] = quorum.For(conflicts[0].Held), conflicts[1:]
			} else if t.voters[i].Present {
				o.votes[i] = o.own
			}
		}
		o.winner, o.verdict = t.voters.Decide(o.votes)
		if o.time >= t.cutoff {
			outcomes = append(outcomes, o)
		}
	}
}
