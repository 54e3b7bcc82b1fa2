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
		"earlier steps count as known":      {"cache.go", "e.first <= first &&", ""},
		"computed steps come first":         {"result.go", "record.Key()) <= 0", "record.Key()) < 0"},
		"today's steps are replayed":        {"replay.go", "&& s.MaxTime <= r.wanted.last", ""},
		"every range may slide":             {"question.go", "|| knowsItsRange.MatchString(q.req.PromQL)", ""},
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

func TestSharingCatchesMutants(t *testing.T) {
	const recent, viewers = "TestModelOfRecentSteps", "TestViewersShareComputationsThatBeginAfterTheyAsk"
	const instants = "TestInstantsOfNeighbouringSecondsAreComputedTogether"
	// Each is a test, a file, and pairs of its text and what replaces it.
	for name, m := range map[string][]string{
		"recent steps are never stale": {recent, "recent.go", "now != known.input", "now.cutoff != known.input.cutoff"},
		"a moved entry takes its input last": {recent, "recent.go", "	if mustMove {\n", "	now, _, err := r.inputOf(known.steps, false)\n	if mustMove {\n",
			"	now, _, err := r.inputOf(known.steps, false)\n	switch", "	switch"},
		"results are remembered across scopes": {"TestAResultIsRememberedOnlyForItsScope", "question.go", "q.who.Scope.String()", `""`},
		"results are shared across scopes":     {viewers, "share.go", "who.Scope.String()", `""`},
		"a query joins a batch that has begun": {viewers, "share.go", "b.beginTurn(ended.id), next)\n", "b.beginTurn(ended.id), next)\n		b.turns[ended.id].next = next\n",
			"	close(together.ready)\n", "	close(together.ready)\n	own.next = nil\n"},
		"a batch takes its first member's time":  {viewers, "share.go", " || q.req.Start >= next.latest.req.Start", ""},
		"an instant gets all steps of its batch": {instants, "share.go", "result.wanted = steps{req.Start, req.End}", ""},
		"any instant is a step":                  {instants, "instants.go", " && !q.dependsOnItsRange()", ""},
		"a ranked instant is a step":             {instants, "instants.go", " && !plan.Order.IsPartOfResult()", ""},
		"an instant fails with its neighbour":    {instants, "share.go", "o.isRange && o.mayBeOfOtherSteps()", "false"},
		"a batch loses its warnings":             {viewers, "share.go", "r.who.Plan.TakeNotesOf(r.plan, r.promQL)", ""},
	} {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, m[1], m[2:]...)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Parallel()
			t.Logf("%.200s", planted.Failures(t, m[0], "WRONG ANSWER", "-failfast")[0])
		})
	}
}
