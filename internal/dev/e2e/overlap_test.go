package e2e_test

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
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
