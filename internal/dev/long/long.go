// Package long separates the quick tests from the long ones.
//
// `go test ./...` runs the quick tests, which take a few minutes in all. They include a few seeds of
// each simulation, and one export through a real cluster. The build tag "long" adds all the rest:
//
//	go test -tags long -timeout 45m ./...
//
// The switch is a build tag, and not a flag or a variable, because every package accepts a tag,
// and because Go's cache of test results keeps the two kinds of run apart.
//
// A test that takes more than a second or two calls [Only]. A test whose cost is a count of
// seeds or a size of data stays quick, and takes that number from [Count] or [Short].
package long

import (
	"flag"
	"testing"
)

// Wanted reports whether long tests are to run: all of them under the tag, or those that -run selects.
// Flags must have been parsed.
func Wanted() bool { return hasTag || flag.Lookup("test.run").Value.String() != "" }

// Only skips t unless long tests are [Wanted].
func Only(t testing.TB) {
	t.Helper()
	if !Wanted() {
		t.Skip("a long test; run it with -tags long, or name it with -run")
	}
}

// Short reports whether a test should use its smaller inputs. That is so among the quick tests,
// and under -short, with which CI runs the race detector.
func Short() bool { return !Wanted() || testing.Short() }

// Count returns the default for a flag that says how much a test does: full under the tag, and otherwise quick.
func Count[N int | uint64](full, quick N) N {
	if hasTag {
		return full
	}
	return quick
}
