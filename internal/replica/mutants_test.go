package replica

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var mutants = flag.Bool("mutants", false, "run the simulation on broken copies of the code, and require that it fails")

// TestSimulationCatchesMutants shows that the simulation can fail. Each mutant is
// compiled from an overlay, so the product has no switch for any of them.
//
//	go test ./internal/replica -run Mutants -v -mutants -schedules 1000 -timeout 1h
func TestSimulationCatchesMutants(t *testing.T) {
	// Each is a file, and pairs of its text and what replaces it.
	for name, m := range map[string][]string{
		"no quorum": {"quorum/ballot.go",
			"return v.Agree(0, 1) || v.Agree(1, 2) || v.Agree(2, 0)", "return v[0].Present || v[1].Present || v[2].Present"},
		"no catch-up": {"recover.go",
			"}, c.plan.Copy, c.answers, nil)", "}, nil, c.answers, nil)"},
		"no fsync": {"../store/wal/wal.go",
			"if err := l.file.SyncData(); err != nil {", "if err := error(nil); err != nil {"},
		"no incarnations in acknowledgements": {"quorum/ballot.go",
			" && v[i].View[i] == v[j].View[i] && v[i].View[j] == v[j].View[j]", ""},
		"a copy is a vote": {"quorum/recovery.go",
			"return Contested()", "return a"},
		"an old disk is trusted": {"quorum/recovery.go",
			"case own.Held && memory != Nothing,", "case own.Held,"},
		"a fence without a sync": {"watch.go",
			"r.pull(ctx, s, answers, nil)", "r.pull(ctx, s, greetings{}, nil)"},
		"a rejoin through one fencer": {"recover.go",
			"return c.catchUpFenced(ctx)", "c.plan.Register = c.plan.Copy; return c.rejoin(ctx)",
			"!reflect.DeepEqual(plan, c.plan)", "!reflect.DeepEqual(plan, c.plan) && !c.plan.ReadOnly"},
	} {
		t.Run(name, func(t *testing.T) {
			file, edits := m[0], m[1:]
			source, err := os.ReadFile(file)
			for edit := range slices.Chunk(edits, 2) {
				if strings.Count(string(source), edit[0]) != 1 {
					t.Fatalf("%s must hold %q once: %v", file, edit[0], err)
				}
			}
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			original, _ := filepath.Abs(file)
			mutant, overlay := filepath.Join(t.TempDir(), "mutant.go"), filepath.Join(t.TempDir(), "overlay.json")
			replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: mutant}})
			for path, content := range map[string]string{mutant: strings.NewReplacer(edits...).Replace(string(source)), overlay: string(replace)} {
				if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-run", "TestSimulation$", ".", "-schedules", fmt.Sprint(*schedules)).CombinedOutput()
			broken := 0
			for _, schedule := range strings.Split(string(out), "--- FAIL: TestSimulation/seed/")[1:] {
				if strings.Contains(schedule, "broken promise") {
					broken++
				}
			}
			if broken == 0 {
				t.Fatalf("no schedule found a broken promise:\n%.2000s", out)
			}
			t.Logf("%s: %d of %d schedules fail, for instance: %s", name, broken, *schedules, regexp.MustCompile("broken promise.*").Find(out))
		})
	}
}
