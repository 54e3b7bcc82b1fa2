package register

import (
	"flag"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

var mutants = flag.Bool("mutants", false, "run the tests on broken copies of the code, and require that they fail")

// TestTestsCatchMutants shows that the simulation can fail, and that each rule is needed.
//
//	go test ./internal/storage/placer/register -run Mutants -v -mutants
func TestTestsCatchMutants(t *testing.T) {
	const simulated, inSites = "TestSimulation", "TestSimulationInSites"
	// Each is the test that fails, a file, some of its text, and what replaces that.
	for name, m := range map[string][]string{
		"a round asks for its promises only once": {simulated, "proposer.go",
			"promises, err := r.prepare(ctx, first)", "promises := first"},
		"a new incarnation's promise counts as a second one": {simulated, "proposer.go",
			"a.Incarnation == earlier[a.member].Incarnation", "true"},
		"every disk is believed": {simulated, "register.go",
			"unsure-- //", "//"},
		"an empty disk is believed": {simulated, "register.go",
			"\t\t\t\tlost++", "\t\t\t\tunsure++\n\t\t\t\tlost++"},
		"a member without a disk is believed": {simulated, "member.go",
			"p.Memory = Volatile", ""},
		"a member without a disk passes for the bad one": {simulated, "member.go",
			"p.Memory = Volatile", "p.Memory = Lost"},
		"a member that has restarted is sure": {simulated, "register.go",
			"p.Incarnation == latest.Incarnations[name]", "latest.Incarnations[name] != 0"},
		"a member accepts what names an earlier incarnation": {simulated, "member.go",
			" || !m.isIn(v) {", " {"},
		"a member accepts below its promise": {simulated, "member.go",
			"v.Ballot.Compare(m.state.Load().Promised) < 0 || ", ""},
		"a promise is not saved": {simulated, "member.go",
			"Load()\n\treturn m.set(next)\n", "Load()\n\tm.state.Store(&next)\n\treturn nil\n"},
		"a round needs no majority of promises": {"TestWhichPromisesAreAQuorum", "register.go",
			"\treturn hasMajority(latest, func(name string) bool { _, ok := promises[name]; return ok })", "\treturn true"},
		"a round goes on though it is overtaken": {simulated, "proposer.go",
			"if a.Promised != r.ballot && r.ballot != (Ballot{}) {", "if false {"},
		"a move needs only the new members": {simulated, "register.go",
			"[][]string{v.Members, v.Former}", "[][]string{v.Members}"},
		"a move needs only the former members": {"TestAMoveNeedsBothGroupsAndEndsBeforeTheNext", "register.go",
			"[][]string{v.Members, v.Former}", "[][]string{v.Former}"},
		"a move is completed before it is chosen": {simulated, "proposer.go",
			" && latest.Ballot == r.chosen:", ":"},
		"a move begins before the last is complete": {"TestAMoveNeedsBothGroupsAndEndsBeforeTheNext", "proposer.go",
			"case latest.Former == nil && c.Members", "case c.Members"},
		"a fork is overlooked": {"TestADiskFromAnAbandonedLineUndoesNothing", "proposer.go",
			"if AreForked(a.Accepted, r.cached)", "if false"},
		"a line that went back wins by its ballots": {"TestALineFromOldDisksOutrunsNothing", "descent.go",
			"c.After.Compare(earlier.Chosen) < 0 &&", "false &&"},
		"a forced round gives up later rounds too": {"TestAnAbandonedLineWithAForcedRoundOrManyRestartsIsAFork", "descent.go",
			"round.At >= d.ForcedAt", "false"},
		"a forced round gives up nothing": {"TestAForcedRoundGivesUpEarlierRestartsThatItNeverSaw", "descent.go",
			"round.At >= d.ForcedAt", "true"},
		"a cold round is not settled at once": {"TestADiskFromAnAbandonedLineUndoesNothing", "proposer.go",
			"_, err = p.run(ctx, Change{})", ""},
		"in sites, a move needs only the new members": {inSites, "register.go",
			"[][]string{v.Members, v.Former}", "[][]string{v.Members}"},
		"in sites, a member accepts below its promise": {inSites, "member.go",
			"v.Ballot.Compare(m.state.Load().Promised) < 0 || ", ""},
		"in sites, two disks are doubted": {inSites, "register.go",
			"unsure-- //", "unsure = max(0, unsure-2) //"},
		"a witness counts for earlier groups": {"TestWhichPromisesAreAQuorum", "register.go",
			"p.Witnessed.Compare(latest.Ballot) > 0", "false"},
		"a later value does not replace the cached one": {simulated, "proposer.go",
			"if a.Accepted.Ballot.Compare(r.cached.Ballot) > 0 {", "if r.cached.Ballot == (Ballot{}) {"},
	} {
		t.Run(name, func(t *testing.T) {
			planted, symptom := mutant.New(t, m[1], m[2:]...), "_test.go"
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			if m[0] == simulated || m[0] == inSites {
				symptom = "broken promise"
			}
			t.Parallel()
			t.Log(planted.Failures(t, m[0], symptom, "-schedules", "50000")[0])
		})
	}
}
