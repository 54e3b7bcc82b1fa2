// Package mutant shows that a test can fail, by running it on broken code. The
// code is compiled from an overlay, so the product has no switch for any fault.
//
// Each passage must be in its file exactly once, so a mutant cannot outlive its code:
//
//	m := mutant.New(t, "vote.go", "if !isUpToDate {", "if false {")
//	m.Failures(t, "TestWalks", "was lost")
package mutant

import (
	"cmp"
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
	// The cache of results does not see a mutant in a program that the test builds.
	args := append([]string{"test", "-count=1", "-timeout=40m", "-vet=off", "-tags=long", "-run", "^" + test + "$", m.pkg}, flags...)
	cmd := exec.CommandContext(t.Context(), "go", args...)
	// In the environment, the overlay also reaches the program of a test of real processes, which must build its own.
	cmd.Env = append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+m.overlay(t), "SLUICE_TEST_PROGRAM=")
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

// Build compiles a command with the mutant in it, and returns the program's path.
func (m Mutant) Build(t *testing.T, command string) string {
	t.Helper()
	program := filepath.Join(t.TempDir(), filepath.Base(command))
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", m.overlay(t), "-o", program, command).CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", command, err, out)
	}
	return program
}

// overlay writes the file for go's flag of that name. If the test itself runs on a mutant, that one stays in.
func (m Mutant) overlay(t *testing.T) string {
	t.Helper()
	var overlay struct{ Replace map[string]string }
	overlay.Replace = map[string]string{}
	if _, outer, ok := strings.Cut(os.Getenv("GOFLAGS"), "-overlay="); ok {
		text, err := os.ReadFile(outer)
		if err := cmp.Or(err, json.Unmarshal(text, &overlay)); err != nil {
			t.Fatal(err)
		}
	}
	original, err := filepath.Abs(m.file)
	broken, path := filepath.Join(t.TempDir(), "mutant.go"), filepath.Join(t.TempDir(), "overlay.json")
	overlay.Replace[original] = broken
	text, _ := json.Marshal(overlay) // strings always marshal
	if err := cmp.Or(err, os.WriteFile(broken, []byte(m.source), 0o600), os.WriteFile(path, text, 0o600)); err != nil {
		t.Fatal(err)
	}
	return path
}
