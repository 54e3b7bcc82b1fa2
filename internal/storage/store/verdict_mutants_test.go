package store

import (
	"cmp"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

// TestModelCatchesMutants shows that each rule of a verdict is needed, and that the model would notice a wrong one.
//
//	go test ./internal/storage/store -run ModelCatchesMutants -v -mutants
func TestModelCatchesMutants(t *testing.T) {
	// The model seldom gets to these.
	tests := map[string]string{
		"an item overtakes a deferred one":  "TestAnItemNeverOvertakesADeferredOne",
		"an edited sample is still pending": "TestADeletedSampleIsNoLongerPending",
		"a verdict outlasts its leader":     "TestWhatMakesAVerdictStale",
		"a verdict outlasts a cutoff":       "TestWhatMakesAVerdictStale",
		"a refusal outlasts a retreat":      "TestWhatMakesAVerdictStale",
		"a verdict outlasts a drop":         "TestWhatMakesAVerdictStale",
	}
	// Each is a file, and pairs of its text and what replaces it.
	for name, m := range map[string][]string{
		"a verdict outlasts its leader":             {"verdict/pending.go", "clear(p.open)", ""},
		"a store may lack forgotten entries":        {"verdict/pending.go", "v.base >= p.from", "true"},
		"a forgotten entry is never missed":         {"verdict/verdict.go", "v.missed.Overlaps(v.times) ||", ""},
		"a verdict outlasts a deletion":             {"verdict/pending.go", "piece.Range{Start: d.Start, End: d.End}", "piece.Range{Start: d.End, End: d.End}"},
		"a verdict outlasts a replacement":          {"verdict/stretch.go", "s.endWithEdit(index, v.times)", "s.endWithEdit(index, noTimes)"},
		"a verdict outlasts a cutoff":               {"verdict/pending.go", "max(t, series.MinTime)", "min(t, series.MinTime)"},
		"a refusal outlasts a retreat":              {"verdict/sheet.go", "Start: series.MinTime, End", "Start: max(series.MinTime, span.Start), End"},
		"a verdict outlasts a drop":                 {"verdict/pending.go", "command.Mark,", "command.Mark, command.Drop,"},
		"two verdicts number one series":            {"verdict/stretch.go", "s.numbered[id] > v.base", "false"},
		"an edited sample is still pending":         {"verdict/stretch.go", "= index, true, times", "= index, s.isEnded, s.edited.Hull(times)"},
		"only the last stretch is rechecked":        {"verdict/pending.go", "s.marks.overlap(&claims[i])", "s == nil"},
		"a mark keeps only its first claim":         {"verdict/marks.go", "s.first, s.last = min(s.first, c.first), max(s.last, c.last)", ""},
		"an item overtakes a deferred one":          {"verdict/sheet.go", "\t\ts.deferOvertakers()\n", ""},
		"values are compared as numbers":            {"verdict/case.go", "math.Float64bits(c.samples.Values[i]) == math.Float64bits(saved)", "c.samples.Values[i] == saved"},
		"a deleted sample is in a file's way":       {"compare_files.go", "c.deletedAfter(f.Deleted)", "[]piece.Range(nil)"},
		"an older segment comes first":              {"compare_files.go", "slices.Backward(", "slices.All("},
		"a deleted series is spared":                {"compare_files.go", "len(c.matched) == 0 {", "true {"},
		"old entries do not settle their own items": {"version4.go", "err = v.SettleAlone()", ""},
	} {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, m[0], m[1:]...)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Parallel()
			t.Logf("%.300s", planted.Failures(t, cmp.Or(tests[name], "TestModelOfVerdicts"), "_test.go", "-failfast")[0])
		})
	}
}
