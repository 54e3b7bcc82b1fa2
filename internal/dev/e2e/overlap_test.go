package e2e_test

import (
	"net"
	"strings"
	"testing"
	"time"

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

// The other may be a copy of it, whose nodes it would take for its own, or only have ports nearby.
func TestUpWaitsForAStartThatIsUnderWayAtItsPorts(t *testing.T) {
	t.Parallel()
	for name, sharesAPort := range map[string]bool{"a copy": true, "a neighbour": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := e2e.Up(t, tiny()...)
			c.Down()
			root := strings.TrimPrefix(c.URL, "http://")
			var other ports.Guard
			defer other.Release()
			if !other.Start([]string{root}) {
				t.Fatal("the block of a stopped cluster has the mark of a start")
			}
			up := e2e.Command(t, "up", "--dir", c.Dir, "--wait", e2e.Patience.String())
			must(t, up.Start())
			time.Sleep(3 * time.Second) // in which an `up` that did not wait would take the port
			if sharesAPort {
				node, err := net.Listen("tcp", root)
				must(t, err)
				defer node.Close()
			}
			other.Release()
			must(t, up.Wait())
			if hasMoved := c.State().URL != c.URL; hasMoved != sharesAPort {
				t.Errorf("the root was at %s, and is at %s", c.URL, c.State().URL)
			}
		})
	}
}
