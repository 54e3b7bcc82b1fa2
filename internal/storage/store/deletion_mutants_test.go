package store

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

// TestDeletionsCatchMutants shows that each rule for the deletions that wait is needed.
func TestDeletionsCatchMutants(t *testing.T) {
	const (
		backlog = "TestAManifestWithTooManyDeletionsIsWorkedOffInTurns"
		late    = "TestALateInspectionRewritesOnlyTheDaysOfADroppedSeries"
		dropped = "TestSeriesAreDroppedWhileDeletionsKeepWaiting"
	)
	// Each is a test, a file, and pairs of its text and what replaces it.
	for name, m := range map[string][]string{
		"only a leader limits them": {"TestAStoreThatCatchesUpWaitsForItsPurges", "deletion.go",
			"(!isDeletion || ", "(true || "},
		"a follower has no more room than a leader": {"TestAFollowerWhosePurgesTrailTheLeadersDoesNotWait", "budget/budget.go",
			"<= 2*b.Tombstones()", "<= b.Tombstones()"},
		"damage is taken for a passing delay": {"TestAStoreThatCannotPurgeSaysWhyItAppliesNoMore", "deletion.go",
			"return ErrCorrupt", "return ErrBusy"},
		"a start compiles them all":             {backlog, "version/deletion_backlog.go", "!b.HoldsTombstone(i, bytes, t.Bytes)", "false"},
		"a backlog is read past":                {backlog, "version/deletion_backlog.go", "c.Backlog == 0", "true"},
		"a backlog is supplied past":            {backlog, "repair/supply.go", "v.Backlog > 0", "false"},
		"a backlog is applied past":             {backlog, "deletion.go", "v.Backlog == 0 && ", ""},
		"a purge counts for the backlog too":    {backlog, "version/removals.go", "if r.Partial {", "if false {"},
		"later segments merge during a backlog": {backlog, "compact/deletion_backlog.go", "!r.Partial ||", "true ||"},
		"a dropped series is not looked for":    {late, "compact/inspect.go", "return in.holdsUnknownSeries(f)", "return false, nil"},
		"a drop affects every segment":          {late, "compact/inspect.go", "return in.holdsUnknownSeries(f)", "return true, nil"},
		"a sweep waits for all purges":          {dropped, "sweep/sweep.go", ">= sweepPatience", "< 0"},
		"a sweep waits for no purge":            {dropped, "sweep/sweep.go", ">= sweepPatience", ">= 0"},
		"a whole key stands for longer ones": {"TestTheIndexFindsWhatTryingEachTombstoneDoes", "version/tombstone_index.go",
			"return dst, nil", "return dst, whole"},
		"marks are shared after one came off": {"TestDeletionsBehindASlowSealShareTheMarksOfASweep", "version/view.go",
			" && last.Marked.Len() == s.Marked.Len()", ""},
	} {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, m[1], m[2:]...)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Parallel()
			t.Logf("%.300s", planted.Failures(t, m[0], "_test.go")[0])
		})
	}
}
