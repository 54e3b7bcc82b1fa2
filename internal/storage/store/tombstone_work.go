package store

import (
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/selector"
)

// Apply tries the deletions that wait on each series of a late or repeated write, and nothing can interrupt it.
// So a leader limits the work that they add to every series. The unit is a comparison of one label's value.
const (
	maxTombstoneWork = 512
	// patternWork is for an expression that takes one look-up for each character.
	patternWork = 4
	// instructionWork is for each instruction of any other.
	instructionWork = 16
)

// measureWork returns what a selector adds to the series that it does not spell out. The index spares
// those a matcher that gives clues, and the comparisons of a selector that has such a one beside the metric's name.
func measureWork(matchers []*selector.Compiled, filings []filing) (work int) {
	isFiled := slices.ContainsFunc(filings, func(f filing) bool { return f.label != "__name__" || len(matchers) == 1 })
	for _, m := range matchers {
		switch steps := m.Steps(); {
		case steps > 1:
			work += instructionWork * steps
		case steps == 1 && !slices.ContainsFunc(filings, func(f filing) bool { return f.label == m.Name }):
			work += patternWork
		case !isFiled:
			work++
		}
	}
	return work
}

// checkWork refuses a deletion that is over the limit by itself.
func (t *tombstone) checkWork() error {
	if t.work <= maxTombstoneWork {
		return nil
	}
	const maxInstructions = maxTombstoneWork / instructionWork
	for _, m := range slices.Concat(t.filter...) {
		if m.Steps() > maxInstructions {
			return fault.New(fault.BadRequest, "the regular expression %.100q would slow every write while its deletion waits: "+
				"it has too many states to be matched in one pass, and over %d instructions. "+
				"Delete its alternatives in turn, or list the values, as in a|b|c", m.Value, maxInstructions)
		}
	}
	return fault.New(fault.BadRequest, "the deletion would slow every write while it waits: its matchers that spell out "+
		"no part of a value count for %d, and the limit is %d. Join them in one regular expression, or send several deletions",
		t.work, maxTombstoneWork)
}
