// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
// The README's known issues name every such test.
//
// The test asserts the right behaviour, and must fail with the given symptom. So neither a fix nor another failure goes
// unnoticed:
//
//	knownbug.Expect(t, "the shard waits", func(t *testing.T) { ... })
package knownbug

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// testVariable names the test whose body a process runs.
const testVariable = "SLUICE_KNOWN_BUG"

// Expect runs test, which asserts the right behaviour. It fails t unless that test fails and
// prints symptom, so neither a fix nor another failure goes unnoticed. A test can call it once.
//
// A failure cannot be taken back, and the bug may be a crash, so test runs in a process of its own.
func Expect(t *testing.T, symptom string, test func(*testing.T)) {
	t.Helper()
	if os.Getenv(testVariable) == t.Name() {
		test(t)
		return
	}
	output, err := again(t).CombinedOutput()
	switch {
	case err == nil && strings.Contains(string(output), "--- SKIP: "+t.Name()+" "):
		t.Skipf("the test of a known bug cannot run here:\n%s", output)
	case err == nil:
		t.Errorf("the test of a known bug passes; if the bug is fixed, remove this mark and its row in the README:\n%s", output)
	case !strings.Contains(string(output), symptom):
		t.Errorf("the test of a known bug fails without saying %q: %v:\n%s", symptom, err, output)
	default:
		t.Logf("fails as expected: %s", symptom)
	}
}

// again returns a command that runs only t.
func again(t *testing.T) *exec.Cmd {
	names := strings.Split(t.Name(), "/")
	for i, name := range names {
		names[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0],
		"-test.v", "-test.run="+strings.Join(names, "/"), fmt.Sprint("-test.short=", testing.Short()))
	if deadline, ok := t.Deadline(); ok {
		cmd.Args = append(cmd.Args, fmt.Sprint("-test.timeout=", time.Until(deadline)))
	}
	cmd.Env = append(os.Environ(), testVariable+"="+t.Name())
	return cmd
}
