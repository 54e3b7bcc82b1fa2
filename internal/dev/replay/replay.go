// Package replay makes a test in a synctest bubble take the same course every time.
//
// A bubble fixes the clock, but Go leaves the rest to chance: which of two ready goroutines runs first, which case
// a select takes, which of two timers fires first, the order of a map, and when a goroutine is preempted. So a
// simulation that fails once in thousands of runs may never fail again from the same seed.
//
// Build compiles the calling package's tests once more, against a runtime that draws all those choices from a seed.
// The changes come from an overlay, so neither the product nor the installed Go has a switch for them. Each run gets
// a process of its own, and so nothing that an earlier run has left in a pool or a cache can change its course.
//
// A run repeats as long as the code, the version of Go and the kind of processor are the same, and the test runs one
// bubble at a time, which takes no input from outside. Addresses still vary, so nothing may depend on the order of a map
// with more than eight pointers for keys. A goroutine gives way only where it blocks, so a bug that needs
// two goroutines to run at once cannot show. Those are left to the race detector, and to runs on the ordinary runtime.
//
// For example, this shows the same schedule of a shard's simulation, step by step, each time that it is run:
//
//	go test ./internal/storage/replica -run 'Simulation$' -v -seed 4711
//
// journal/simulations-that-replay.md has the alternatives.
package replay

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/cryptotest"
	"time"
)

// seedVariable passes the seed to the changed runtime.
const seedVariable = "SLUICE_REPLAY_SEED"

// IsPossible reports whether Build would test what the caller asked for. Its program has neither the race detector nor
// the counters of coverage, and its overlay would replace any other, such as that of a mutant.
func IsPossible() bool {
	info, _ := debug.ReadBuildInfo()
	hasDetector := info != nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	return !hasDetector && testing.CoverMode() == "" && !strings.Contains(os.Getenv("GOFLAGS"), "-overlay=")
}

// Begin reports whether this process was started by Program.Run. If so, it makes crypto/rand repeat until t ends.
func Begin(t *testing.T) bool {
	t.Helper()
	if os.Getenv(seedVariable) == "" {
		return false
	}
	cryptotest.SetGlobalRandom(t, 0)
	return true
}

// A Program is the path of a package's tests, compiled against the seeded runtime.
type Program string

// Build compiles the tests of the package in the working directory. The program is removed when t ends.
// The first call on a machine compiles all of their imports, and later ones find those in Go's build cache.
func Build(t *testing.T) Program {
	t.Helper()
	dir := t.TempDir()
	overlay, err := writeOverlay(t.Context(), dir)
	if err != nil {
		t.Fatalf("seeding Go's runtime: %v", err)
	}
	program := filepath.Join(dir, "replay.test")
	build := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", program)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building the tests against the seeded runtime: %v\n%s", err, output)
	}
	return Program(program)
}

// longestRun ends a process that spins. Its own timeout cannot, because nothing preempts the spinning goroutine.
const longestRun = 30 * time.Minute

// Run runs one top-level test in a new process, and returns what that prints. The error is nil if the test passes.
func (p Program) Run(ctx context.Context, test string, seed uint64, flags ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, longestRun)
	defer cancel()
	cmd := exec.CommandContext(ctx, string(p), append([]string{"-test.run=^" + test + "$"}, flags...)...)
	// The bubble's clock starts the collector, at moments when no goroutine is ready.
	cmd.Env = append(os.Environ(), fmt.Sprint(seedVariable, "=", seed), "GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=off")
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGQUIT) } // which prints the goroutines
	output, err := cmd.CombinedOutput()
	return string(output), err
}
