package store

import (
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// checkWork refuses a deletion that is over the limit by itself.
func checkWork(t *version.Tombstone) error {
	if t.Work <= version.MaxTombstoneWork {
		return nil
	}
	const maxInstructions = version.MaxTombstoneWork / version.InstructionWork
	for _, m := range slices.Concat(t.Filter...) {
		if m.Steps() > maxInstructions {
			return fault.New(fault.BadRequest, "the regular expression %.100q would slow every write while its deletion waits: "+
				"it has too many states to be matched in one pass, and over %d instructions. "+
				"Delete its alternatives in turn, or list the values, as in a|b|c", m.Value, maxInstructions)
		}
	}
	return fault.New(fault.BadRequest, "the deletion would slow every write while it waits: its matchers that spell out "+
		"no part of a value count for %d, and the limit is %d. Join them in one regular expression, or send several deletions",
		t.Work, version.MaxTombstoneWork)
}
