package treesim

import (
	"flag"
	"fmt"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

var mutants = flag.Bool("mutants", false, "run the tests on broken copies of the code, and require that they fail")

// A mutation replaces some text in a file below internal/. Its test, in the package pkg, must then fail with symptom.
type mutation struct{ file, old, broken, pkg, test, symptom string }

const (
	here    = "dev/treesim"
	machine = "query/hedge/machine.go"
	pace    = "query/hedge/pace.go"
)

// slip moves a cursor by some milliseconds. One at the end of its series stays, or the fault would be a gross one.
func slip(file, owner string, by int, symptom string) mutation {
	moves := fmt.Sprintf("%[1]s.rest.After.Set(%[1]s.last.Position())", owner)
	slips := fmt.Sprintf("; if %[1]s.rest.After.Time != 1<<63-1 { %[1]s.rest.After.Time += %[2]d }", owner, by)
	return mutation{file, moves, moves + slips, here, "TestSchedules", symptom}
}

// script breaks a rule that one of the hedge package's scripts holds in place.
func script(file, old, broken, name string) mutation {
	return mutation{file, old, broken, "query/hedge", "TestScripts", "testdata/" + name}
}

var mutations = map[string]mutation{
	// These give wrong answers.
	"an input skips a millisecond":   slip("query/input.go", "in", 1, "wrong answer"),
	"an input repeats a millisecond": slip("query/input.go", "in", -1, " follows "),
	"a pump skips a millisecond":     slip("link/feed/pump.go", "p", 1, "wrong answer"),
	"a pump repeats a millisecond":   slip("link/feed/pump.go", "p", -1, " follows "),
	"a witness confirms itself": {"query/quorum.go", "case q.data.node != second.node:", "case true:",
		here, "TestTheDataMovesOntoTheWitness", "want"},
	"a replica that has missed an edit is believed": {"query/quorum.go",
		"return min(q.data.edit, second.edit) >= q.req.MinEdit", "return true", here, "TestSchedules", "wrong answer"},
	"a parked source's record is kept": {"link/feed/pump.go", "record = append(held.Bytes, record...)", "",
		"storage", "TestAParkedScanGoesOnWhereItStopped", "got series"},
	"a cell is cut by column, not by time": {"promql/codec.go", "seen[column.quantity] = true",
		`seen[column.quantity] = true
		if len(c.body) > 0 && len(p.columns) > 1 {
			s := chunk.Summary{Count: to - from, MinTime: c.grid.Time(first + from), MaxTime: c.grid.Time(first + to - 1)}
			if err := send(stream.AppendCell(nil, key, s, c.body)); err != nil { return err }
			c.body = c.body[:0]
		}`, here, "TestAggregateSchedules", "out of order"},
	"a fold sends a cell before every input is past it": {"promql/fold.go",
		"if first != f.first || !bytes.Equal(record.Key(), f.key) {", "if true {", here, "TestAggregateSchedules", "out of order"},
	"a spare leaves out the rest of the cursor's block": {"promql/layout.go",
		"appendPosition(bytes.Clone(group), blockOf(next))", "appendPosition(bytes.Clone(group), next)",
		here, "TestAggregateSchedules", "wrong answer"},

	// These make a query wait for ever.
	"an opening edit counts as a delivery": {"query/attempt.go", "ok && a.takeLoneEdit(frame)", "false",
		here, "TestWhatNoReplicaCanReadEndsTheQueryAlsoAfterAnEdit", "does not fail with the cause"},
	"work that always fails renews the patience": script(machine, " && m.wait.breaks < maxBreaks", "", "stuck"),

	// These only cost time or memory.
	"a slow replica is kept": {pace, "if lag.length < time.Duration(enough)*period {", "if enough > 0 {",
		here, "TestASlowDiskIsReplaced", "1/10 of its speed"},
	"a slow scan fills its frames": {"link/feed/pump.go", "			p.flushIfDue()\n", "",
		here, "TestASlowScanDoesNotWaitToFillItsFrames", "saw a pause"},
	"a late frame is waited for": script(pace, "p.overdue = soonest", "", "slow"),
	"a stuck node is kept": {machine, "&& !m.wait.racedStuck:", "&& false:",
		here, "TestAHungScanIsReplaced", "no answer"},
	"work is not reported": {"link/feed/pump.go", "p.out.Worked()", "",
		here, "TestANodeAtWorkIsNotReplaced", "spares were opened"},
	"work is not passed up": {"query/refill.go", "r.out.Worked()", "",
		here, "TestANodeAtWorkIsNotReplaced", "spares were opened"},
	"siblings are not probed": {machine, "action = ProbeSiblings", "",
		here, "TestSilencesOnOneMachineAreWaitedOutTogether", "added up"},
	"spares are not pinged": {machine, "action = PingSpares", "",
		here, "TestFrozenSparesDoNotCostATimeoutEach", "saw a pause"},
	"races have no budget":     script(machine, "m.Health.silenceBudget.AllowN(now, 1)", "true", "overload"),
	"trials have no budget":    script(pace, "m.Health.trialBudget.AllowN(now, 1)", "true", "overload"),
	"ticks do not stretch":     script(machine, "min(1+waiting/16, 16)", "1", "overload"),
	"a slower spare is kept":   script(pace, "p.revertTo = t.replaced", "", "slow"),
	"a suspect is never tried": script(pace, "|| rank <= slow && lag.length >= lastingPeriods*period", "", "slow"),
	"the witness never sends data": {"query/quorum.go", "frequent := q.mismatch > mismatchLimit", "frequent := false",
		here, "TestReplicasThatOftenDifferBothSendData", "one by one"},
	"large windows are never parked": {"link/feed/parking.go", "excess > 1<<20", "false",
		"link/feed", "TestWindowsThatAreTooLargeForTheReaderAreParked", "was opened"},
	"a slow reader keeps its scan": {"link/feed/parking.go", "p.parking.Ledger != nil && slowReader", "false && slowReader",
		"storage", "TestASlowReaderHoldsNoScanBetweenFrames", "the stream holds"},
	"grants are never held": {"link/transport/inbound.go", "g.Leeway >= minLeeway", "false",
		here, "TestSlowReadersShareTheirCreditMessages", "woke its child"},
	"credit comes in no bursts": {"base/flow/window.go", "max(w.frame, min(w.size/3, maxBurst))", "w.frame",
		"base/flow", "TestALargeWindowGrantsInBursts", "grants for"},
	"a scan lets the monitor sleep": {"link/feed/pump.go", "quiet.KeepMonitorAwake()", "_ = quiet.KeepMonitorAwake",
		"link/feed", "TestABusyScanOnOneProcessorCanBeCancelled", "was not read"},
	"starts are not paced": {"query/admission.go", "if !slots.TryAcquire(1) {", "if true { return func() {}, nil } else {",
		here, "TestASmallQueryPassesTheStartsOfACrowd", "not paced"},
	"no query is interactive": {"query/admission.go", "return d != nil", "return false",
		here, "TestASmallQueryPassesTheStartsOfACrowd", "behind the crowd"},
}

// TestSimulationCatchesMutants shows that the tests can fail, and that each tuning mechanism has one that needs it.
//
//	go test ./internal/dev/treesim -run Mutants -v -mutants
func TestSimulationCatchesMutants(t *testing.T) {
	for name, m := range mutations {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, "../../"+m.file, m.old, m.broken).In("../../" + m.pkg)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Parallel()
			flags := []string{"-failfast"}
			if m.pkg == here {
				flags = append(flags, "-schedules", fmt.Sprint(*schedules))
			}
			t.Logf("%s fails with: %.200s", m.test, planted.Failures(t, m.test, m.symptom, flags...)[0])
		})
	}
}
