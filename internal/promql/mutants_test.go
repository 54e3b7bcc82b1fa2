package promql_test

import (
	"flag"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

var mutants = flag.Bool("mutants", false, "run the tests on each mutant")

// TestShortcutsCatchMutants shows that each condition of a faster path is needed, and that a test would notice a wrong one.
func TestShortcutsCatchMutants(t *testing.T) {
	const (
		joins, subtotals = "TestRandomJoins", "TestSubtotalsChangeNoResult"
		steady, rates    = "TestRangesThatKeepTheirSamplesForManySteps", "TestRatesAndSelectorsOfRegularSamples"
		means            = "TestCalendarStepsAndMeansAgreeWithADirectCount"
	)
	// Each is a test, a file, and pairs of its text and what replaces it.
	for name, m := range map[string][]string{
		"leaves join series that may collide":       {joins, "broadcast.go", "j.mayCollide ||", ""},
		"leaves join series that may be duplicates": {joins, "broadcast.go", "|| !many.isDistinct()", ""},
		"a table may have duplicates":               {joins, "lookup/table.go", "case r.first < last.end:\n\t\t\t\treturn nil", "case r.first < last.end:"},
		"the table is always the right side":        {joins, "broadcast.go", "TableFirst: j.isSwapped()", "TableFirst: false"},
		"a refused result begins again":             {joins, "plan.go", "req.After = sent.Clone()", ""},
		"storage filters the series of a join":      {joins, "pass.go", "hasJoins: len(s.Joins) > 0", "hasJoins: false"},
		"the last subtotals are dropped":            {subtotals, "job.go", "if j.subtotals == nil {", "if true {"},
		"a subtotal's remainder gives a point":      {subtotals, "aggregate/partial.go", "low != nil && isAbsent(high)", "false && isAbsent(high)"},
		"a sample stays in range a step too long":   {steady, "steady.go", "run.Times[0]-start-1", "run.Times[0]-start"},
		"a sample enters the range a step late":     {steady, "steady.go", "known = run.Times[hi] - 1", "known = run.Times[hi]"},
		"a varying argument is steady":              {steady, "steady.go", "slices.ContainsFunc(w.Args, (*scalar).varies)", "slices.Contains(w.Args, nil)"},
		"an even rate passes a reset":               {rates, "rate.go", "if v < previous {", "if v < previous-5 {"},
		"an even rate reaches below zero":           {rates, "rate.go", "isCounter && oldest[i] < 2*change", "false"},
		"a sample holds for ever":                   {means, "twa.go", "nexts[n]-at <= lookback &&", ""},
		"a sample skips a step":                     {means, "twa.go", "next >= end+step ||", ""},
		"a marker is no end":                        {means, "window.go", "&& w.Function != timeWeighted {\n\t\trun = withoutStale", "{\n\t\trun = withoutStale"},
		"no earlier sample holds":                   {means, "bounds.go", "|| w.Function == timeWeighted", ""},
		"a mean passes the range":                   {means, "twa.go", "min(last+1, w.Until)", "last+1"},
		"all months have one length":                {means, "bounds.go", "g.Time(step+1) - 1", "g.Time(step) + g.Step - 1"},
		"samples beyond the range count": {
			"TestARangeThatNearlyReachesMidnightIsReadInWholeChunks", "timerange.go", "return run.Between(r.start, r.end)", "return run",
		},
	} {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, m[1], m[2:]...)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Parallel()
			t.Logf("%.200s", planted.Failures(t, m[0], "_test.go:", "-failfast")[0])
		})
	}
}
