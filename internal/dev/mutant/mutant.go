// Package mutant shows that a test can fail, by running it on broken code. The
// code is compiled from an overlay, so the product has no switch for any fault.
package mutant

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A Mutant is a source file with some passages replaced.
type Mutant struct{ file, source, pkg string }

// New takes pairs of a passage and what replaces it. It fails t unless each is in
// file exactly once, which is quick, and keeps a mutant from outliving its code.
func New(t *testing.T, file string, edits ...string) Mutant {
	t.Helper()
	source, err := os.ReadFile(file)
	for edit := range slices.Chunk(edits, 2) {
		if strings.Count(string(source), edit[0]) != 1 {
			t.Fatalf("%s must hold %q once: %v", file, edit[0], err)
		}
	}
	return Mutant{file, strings.NewReplacer(edits...).Replace(string(source)), "."}
}

// In returns m with its tests taken from another package, named as for go test.
func (m Mutant) In(pkg string) Mutant {
	m.pkg = pkg
	return m
}

// Failures runs one of the calling package's tests on the mutant, with the given
// flags. For each test or subtest that fails with symptom, it returns the line that holds
// it. It fails t if there is none.
func (m Mutant) Failures(t *testing.T, test, symptom string, flags ...string) (failures []string) {
	t.Helper()
	original, err := filepath.Abs(m.file)
	if err != nil {
		t.Fatal(err)
	}
	broken, overlay := filepath.Join(t.TempDir(), "mutant.go"), filepath.Join(t.TempDir(), "overlay.json")
	replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: broken}}) // strings always marshal
	for path, content := range map[string]string{broken: m.source, overlay: string(replace)} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	// The cache of results does not see a mutant in a program that the test builds.
	args := append([]string{"test", "-count=1", "-timeout=40m", "-vet=off", "-run", "^" + test + "$", m.pkg}, flags...)
	cmd := exec.CommandContext(t.Context(), "go", args...)
	// In the environment, the overlay also reaches the program of a test of real processes, which must build its own.
	cmd.Env = append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+overlay, "SLUICE_TEST_PROGRAM=")
	out, _ := cmd.CombinedOutput() // it is meant to fail
	symptomLine := regexp.MustCompile(".*" + regexp.QuoteMeta(symptom) + ".*")
	for _, failure := range strings.Split(string(out), "--- FAIL: "+test)[1:] {
		if line := symptomLine.FindString(failure); line != "" {
			failures = append(failures, strings.TrimSpace(line))
		}
	}
	if len(failures) == 0 {
		t.Fatalf("no part of %s failed with %q:\n%.2000s", test, symptom, out)
	}
	return failures
}
