package version

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/selector"
)

// Apply tries the deletions that wait on each series of a late or repeated write, and nothing can interrupt it.
// So a leader limits the work that they add to every series. The unit is a comparison of one label's value.
const (
	MaxTombstoneWork = 512
	// PatternWork is for an expression that takes one look-up for each character.
	PatternWork = 4
	// InstructionWork is for each instruction of any other.
	InstructionWork = 16
)

// measureWork returns what a selector adds to the series that it does not spell out. The index spares
// those a matcher that gives clues, and the comparisons of a selector that has such a one beside the metric's name.
func measureWork(matchers []*selector.Compiled, filings []filing) (work int) {
	isFiled := slices.ContainsFunc(filings, func(f filing) bool { return f.label != "__name__" || len(matchers) == 1 })
	for _, m := range matchers {
		switch steps := m.Steps(); {
		case steps > 1:
			work += InstructionWork * steps
		case steps == 1 && !slices.ContainsFunc(filings, func(f filing) bool { return f.label == m.Name }):
			work += PatternWork
		case !isFiled:
			work++
		}
	}
	return work
}
