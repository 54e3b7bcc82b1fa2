package replica

import (
	"flag"
	"fmt"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

var mutants = flag.Bool("mutants", false, "run the simulation on broken copies of the code, and require that it fails")

// TestSimulationCatchesMutants shows that the simulation can fail.
//
//	go test ./internal/storage/replica -run Mutants -v -mutants -schedules 1000 -timeout 1h
func TestSimulationCatchesMutants(t *testing.T) {
	// Each is a file, and pairs of its text and what replaces it.
	for name, m := range map[string][]string{
		"no quorum": {"../../model/quorum/ballot.go",
			"return v.Agree(0, 1) || v.Agree(1, 2) || v.Agree(2, 0)", "return v[0].Present || v[1].Present || v[2].Present"},
		"no catch-up": {"recover.go",
			"}, c.plan.Copy, c.answers, nil)", "}, nil, c.answers, nil)"},
		"no fsync": {"../store/wal/wal.go",
			"if err := l.file.SyncData(); err != nil {", "if err := error(nil); err != nil {"},
		"no incarnations in acknowledgements": {"../../model/quorum/ballot.go",
			" && v[i].View[i] == v[j].View[i] && v[i].View[j] == v[j].View[j]", ""},
		"a copy is a vote": {"../../model/quorum/recovery.go",
			"return Contested()", "return a"},
		"an old disk is trusted": {"../../model/quorum/recovery.go",
			"case own.Held && memory != Nothing,", "case own.Held,"},
		"a cover before the fsync": {"peers.go",
			"err = d.Sync(ctx)", ""},
		"a fence without a sync": {"watch.go",
			"r.pull(ctx, s, answers, nil)", "r.pull(ctx, s, greetings{}, nil)"},
		"a rejoin through one fencer": {"recover.go",
			"return c.catchUpFenced(ctx)", "c.plan.Register = c.plan.Copy; return c.rejoin(ctx)",
			"!reflect.DeepEqual(plan, c.plan)", "!reflect.DeepEqual(plan, c.plan) && !c.plan.ReadOnly"},
	} {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, m[0], m[1:]...)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			test := "TestSimulation"
			if name == "a cover before the fsync" {
				test = "TestHarshSimulation" // whose fsyncs stall
			}
			failures := planted.Failures(t, test, "broken promise", "-schedules", fmt.Sprint(*schedules))
			t.Logf("%d of %d schedules fail, for instance: %s", len(failures), *schedules, failures[0])
		})
	}
}
