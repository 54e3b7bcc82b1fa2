// Package e2e tests the sluice binary from outside, as real processes.
// Its harness serves the tests of other packages too:
//
//	func TestMain(m *testing.M) { e2e.Main(m) }
//
//	func TestSomething(t *testing.T) {
//		t.Parallel()
//		c := e2e.Up(t, "--shards", "2")
//		c.Kill("leaf-0")
//		out := c.Sluice("export", "--match", "up", "--day", "2027-01-03", "--format", "none").Succeeded()
//	}
package e2e

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	// The binary is built from this package, so a change there must void cached test results.
	_ "kestrelgrid.example/sluice/internal/cli"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/launch/cluster"
)

// programVariable names a binary to test, such as one from a release archive. Main sets it if it is empty.
const programVariable = "SLUICE_TEST_PROGRAM"

// Patience is how long the harness waits for anything. It is there to end a hang, not to judge speed.
const Patience = 2 * time.Minute

// Main builds the binary once, and runs a package's tests. Call it from TestMain.
// They are all long tests, but for those named as quick.
func Main(m *testing.M, quick ...string) {
	http.DefaultClient.Transport = WithTickets{AsOperator.Transport}
	if err := runTests(m, quick); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runTests(m *testing.M, quick []string) error {
	// Each test is some twenty processes. The command line, parsed later, can still say otherwise.
	if err := flag.Set("test.parallel", strconv.Itoa(min(max(runtime.NumCPU()/2, 2), 6))); err != nil {
		return err
	}
	if flag.Parse(); !long.Wanted() {
		if err := flag.Set("test.run", "^("+strings.Join(quick, "|")+")$"); err != nil {
			return err
		}
		if len(quick) == 0 {
			m.Run() // which says that it has no tests to run
			return nil
		}
	}
	dir, err := os.MkdirTemp("", "sluice-e2e-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	releases.dir = dir
	if os.Getenv(programVariable) == "" {
		program, err := cluster.Build(context.Background(), dir)
		if err != nil {
			return err
		}
		if err := os.Setenv(programVariable, program); err != nil {
			return err
		}
	}
	letMidnightPass()
	m.Run()
	return nil
}

// letMidnightPass waits for a midnight that is near, since many tests name today or yesterday more than once.
// It leaves the tests most of their timeout, which go test counts from the start of the process.
func letMidnightPass() {
	const day = 24 * time.Hour
	near := 20 * time.Minute // what a package can take on a busy machine
	if timeout, _ := time.ParseDuration(flag.Lookup("test.timeout").Value.String()); timeout > 0 {
		near = min(near, timeout*2/5)
	}
	if left := time.Until(time.Now().Truncate(day).Add(day)); left < near {
		time.Sleep(left)
	}
}

// Program returns the path of the sluice binary.
func Program(t testing.TB) string {
	t.Helper()
	program := os.Getenv(programVariable)
	if program == "" {
		t.Fatal("this package's TestMain must call e2e.Main")
	}
	return program
}

// Tool returns the path of an outside program. Without it, the test is skipped, or fails in CI.
func Tool(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		Lacks(t, "%v", err)
	}
	return path
}

// RequireLoopbacks is for tests in which loopback addresses stand for machines. Linux has them all, and macOS only one.
func RequireLoopbacks(t testing.TB) {
	t.Helper()
	if runtime.GOOS == "linux" {
		return
	}
	l, err := net.Listen("tcp", "127.0.0.2:0")
	if err != nil {
		t.Skipf("this system has one loopback address: %v", err)
	}
	_ = l.Close()
}

// Lacks ends a test for which this machine lacks something. It skips the test, but fails it in CI.
func Lacks(t testing.TB, format string, args ...any) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf(format, args...)
	}
	t.Skipf(format, args...)
}

// LastRelease is the only earlier commit whose programs may run beside today's.
const LastRelease = "cb4f9845"

// releases keeps the binaries that Release has built, for all tests of the package.
var releases struct {
	sync.Mutex
	dir string
}

// Release builds the binary of an earlier commit from the repository's history, and returns its path.
func Release(t testing.TB, commit string) string {
	t.Helper()
	releases.Lock()
	defer releases.Unlock()
	program := filepath.Join(releases.dir, "sluice-"+commit)
	if _, err := os.Stat(program); err == nil {
		return program
	}
	if out, err := exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit).CombinedOutput(); err != nil {
		Lacks(t, "this copy of the repository lacks commit %s: %v: %s", commit, err, out)
	}
	// Without -trimpath, the build cache would not know the sources again in another folder.
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$0" | tar -x -C "$1"
		go -C "$1" build -trimpath -o "$2" ./cmd/sluice`
	Finish(t, exec.CommandContext(t.Context(), "sh", "-ec", script, commit, t.TempDir(), program)).Succeeded()
	return program
}

// Command returns a sluice command that is not started yet, and that is killed when the test ends.
func Command(t testing.TB, args ...string) *exec.Cmd {
	t.Helper()
	return exec.CommandContext(t.Context(), Program(t), args...)
}

// Run runs a sluice command to its end.
func Run(t testing.TB, args ...string) Outcome {
	t.Helper()
	return Finish(t, Command(t, args...))
}

// Finish runs a prepared command to its end.
func Finish(t testing.TB, cmd *exec.Cmd) Outcome {
	t.Helper()
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); cmd.ProcessState == nil {
		fmt.Fprintln(&stderr, err)
	}
	return Outcome{t: t, args: cmd.Args[1:], Status: cmd.ProcessState.ExitCode(), Stdout: stdout.String(), Stderr: stderr.String()}
}

// An Outcome is what a command left behind.
type Outcome struct {
	Status         int
	Stdout, Stderr string

	t    testing.TB
	args []string
}

// Succeeded ends the test unless the exit status is 0.
func (o Outcome) Succeeded() Outcome {
	o.t.Helper()
	return o.Exited(0)
}

// DespiteLoss returns o with the status 0, if it is that of an export which has all shards, and has only met an override's loss.
func (o Outcome) DespiteLoss() Outcome {
	if o.Status == 3 && strings.Contains(o.Stderr, "an override has accepted a loss") && !strings.Contains(o.Stderr, `"status":"partial"`) {
		o.Status = 0
	}
	return o
}

// Exited ends the test unless the command had the exit status, and said all the phrases on standard error.
func (o Outcome) Exited(status int, phrases ...string) Outcome {
	o.t.Helper()
	if o.Status != status {
		o.t.Fatalf("sluice %q exited with %d, want %d:\n%.2000s%s", o.args, o.Status, status, o.Stdout, o.Stderr)
	}
	for _, phrase := range phrases {
		if !strings.Contains(o.Stderr, phrase) {
			o.t.Fatalf("sluice %q did not say %q:\n%s", o.args, phrase, o.Stderr)
		}
	}
	return o
}

// LastLine returns the last line of standard error, which for an export is its trailer or error.
func (o Outcome) LastLine() string {
	text := strings.TrimSpace(o.Stderr)
	return text[strings.LastIndexByte(text, '\n')+1:]
}

// Eventually waits until check returns nil, and ends the test with its last error if that outlasts Patience.
func Eventually(t testing.TB, check func() error) {
	t.Helper()
	if err := await(check); err != nil {
		t.Fatal(err)
	}
}

// await is Eventually for any goroutine.
func await(check func() error) error {
	deadline := time.Now().Add(Patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			return fmt.Errorf("after %v: %w", Patience, err)
		}
		time.Sleep(20 * time.Millisecond)
	}
	return nil
}
