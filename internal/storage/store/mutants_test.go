package store

import (
	"flag"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

var mutants = flag.Bool("mutants", false, "run tests on broken copies of the code, and require that they fail")

// TestMendingCatchesMutants shows that each rule of a mend is needed.
//
//	go test ./internal/storage/store -run Mutants -v -mutants
func TestMendingCatchesMutants(t *testing.T) {
	// Each is a test, a file, and pairs of its text and what replaces it.
	for name, m := range map[string][]string{
		"a store that is ahead of its log is read": {"TestAMendFromAPeerThatIsAheadIsReadOnlyOnceItHasCaughtUp", "scan.go",
			"applied < s.view.Mended", "applied > applied+s.view.Mended"},
		"a write is sure of samples from the future": {"TestAMendFromAPeerThatIsAheadIsReadOnlyOnceItHasCaughtUp", "apply.go",
			"index <= s.Mended()", "false"},
		"a peer may lack what an earlier mend brought": {"TestASecondMendKeepsWhatTheFirstHasBrought", "mend_segment.go",
			", min(s.Mended(), s.Applied()))", ")"},
		"a peer must have all that the store has sealed": {"TestAPeerThatHasAllOfASegmentMendsItThoughTheStoreHasGoneOn",
			"mend_segment.go", "max(f.Since, ", "max(m.contents.State.Index, "},
		"a peer may lack an edit that came during a merge": {"TestAMendBringsNothingBackThatWasDeletedDuringAMerge", "merge.go",
			"out.Since = c.State.Index", "out.Since = durable"},
		"a peer that is behind need not match": {"TestAPeerThatIsBehindMendsOnlyWhatItHasExactly", "mend_segment.go",
			"!a.trusting && !complete", "!a.trusting && !complete && false"},
	} {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, m[1], m[2:]...)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Logf("%.300s", planted.Failures(t, m[0], "_test.go")[0])
		})
	}
}
