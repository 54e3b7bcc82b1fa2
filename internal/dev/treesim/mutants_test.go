package treesim

import (
	"flag"
	"fmt"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

var mutants = flag.Bool("mutants", false, "run the simulation on broken copies of the code, and require that it fails")

// TestSimulationCatchesMutants shows that the simulation can fail.
//
//	go test ./internal/dev/treesim -run Mutants -v -mutants -schedules 1000
func TestSimulationCatchesMutants(t *testing.T) {
	const (
		inputMoves = "in.rest.After.Set(in.last.Position())"
		pumpMoves  = "p.rest.After.Set(p.last.Position())"
		// A cursor at the end of its series stays there, or the fault would be a gross one.
		inputSlips = "; if in.rest.After.Time != 1<<63-1 { in.rest.After.Time += %d }"
		pumpSlips  = "; if p.rest.After.Time != 1<<63-1 { p.rest.After.Time += %d }"
	)
	for name, m := range map[string]struct{ file, old, broken, test, symptom string }{
		"an input skips a millisecond":   {"../../query/input.go", inputMoves, inputMoves + fmt.Sprintf(inputSlips, 1), "TestSchedules", "wrong answer"},
		"an input repeats a millisecond": {"../../query/input.go", inputMoves, inputMoves + fmt.Sprintf(inputSlips, -1), "TestSchedules", " follows "},
		"a pump skips a millisecond":     {"../../link/feed/pump.go", pumpMoves, pumpMoves + fmt.Sprintf(pumpSlips, 1), "TestSchedules", "wrong answer"},
		"a pump repeats a millisecond":   {"../../link/feed/pump.go", pumpMoves, pumpMoves + fmt.Sprintf(pumpSlips, -1), "TestSchedules", " follows "},
		"a witness confirms itself":      {"../../query/quorum.go", "case q.data.node != second.node:", "case true:", "TestTheDataMovesOntoTheWitness", "want"},
		"a slow replica is kept":         {"../../query/wait.go", "if !w.pace.isSlow() {", "if true {", "TestASlowDiskIsReplaced", "a tenth of its speed"},
	} {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, m.file, m.old, m.broken)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			failures := planted.Failures(t, m.test, m.symptom, "-schedules", fmt.Sprint(*schedules))
			t.Logf("%d parts of %s fail, for instance: %s", len(failures), m.test, failures[0])
		})
	}
}
