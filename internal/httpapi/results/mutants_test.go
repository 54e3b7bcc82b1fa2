package results

import (
	"flag"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

var mutants = flag.Bool("mutants", false, "run the model on each mutant")

// TestModelCatchesMutants shows that each rule of the cache is needed, and that the model would notice a wrong one.
func TestModelCatchesMutants(t *testing.T) {
	// Each is a file, and pairs of its text and what replaces it.
	for name, m := range map[string][]string{
		"a result is never stale":           {"result.go", "now == known.input", "now.cutoff == known.input.cutoff"},
		"one replica's tally is enough":     {"input.go", "case in.tallies[i].Unconfirmed:\n\t\t\treturn in, errUnconfirmed", "default:\nin.tallies[i].Unconfirmed = false"},
		"edits do not count":                {"input.go", "switch cutoff,", "in.tallies[i].Edit = 0\nswitch cutoff,"},
		"only the first selector counts":    {"input.go", "i < len(reads)", "i < 1"},
		"no tally follows the computation":  {"result.go", "after != d.input", "after.cutoff != d.input.cutoff"},
		"a new result has its old one's ID": {"result.go", "serials.Add(1)", "serials.Add(0)"},
		"half a result is kept":             {"result.go", "!r.isWhole ||", ""},
		"warnings are forgotten":            {"result.go", "len(plan.Notes()) > d.notes", "false"},
		"earlier steps count as known":      {"result.go", "known.first <= settled.first &&", ""},
		"computed steps come first":         {"result.go", "record.Key()) <= 0", "record.Key()) < 0"},
		"today's steps are replayed":        {"replay.go", "&& s.MaxTime <= r.wanted.last", ""},
		"every range may slide":             {"question.go", "|| knowsItsRange.MatchString(req.PromQL)", ""},
		"steps need not line up":            {"question.go", "s.first % req.Step", "0"},
		"the look-back does not count":      {"question.go", "req.Lookback", "0"},
	} {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, m[0], m[1:]...)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Parallel()
			t.Logf("%.200s", planted.Failures(t, "TestModelOfTheCache", "WRONG ANSWER", "-failfast")[0])
		})
	}
}
