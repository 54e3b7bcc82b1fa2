package e2e_test

import (
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/launch/ports"
)

// An `up` that still waits for its nodes sees them exit at a `down`, and cleans up. By then the next may have run.
func TestTheCleanUpOfOneStartSparesTheNext(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, tiny()...)
	first := c.State()
	c.Down()
	c.Up()
	must(t, first.Down(t.Context(), c.Dir))
	c.RequireAlive()

	second := c.State()
	c.Kill("leaf-0")
	must(t, second.Down(t.Context(), c.Dir))
	requireGone(t, second.Nodes)
}

// That may be a copy of it, whose nodes it would take for its own.
func TestUpLeavesItsPortsToAStartThatIsUnderWayThere(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, tiny()...)
	c.Down()
	before := c.URL
	var other ports.Guard
	defer other.Release()
	if !other.Start([]string{strings.TrimPrefix(before, "http://")}) {
		t.Fatal("the block of a stopped cluster has the mark of a start")
	}
	if c.Up(); c.URL == before {
		t.Error("both start on", before)
	}
}
