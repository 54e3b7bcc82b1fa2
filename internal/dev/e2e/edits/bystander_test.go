package edits_test

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// The client knows nothing of the frozen server, which never had its request.
func TestACommandGoesOnWhenItsServerDiesBesideAFrozenOne(t *testing.T) {
	c := oneShard(t, "--roots", "3")
	freeze(t, c, "root-2")
	r := startRelay(t, c.Node("root-1").URL, delayBody, func() { c.Kill("root-1") })
	correctedCommands(t)["import"].run(t, c, r).Succeeded()
	c.Resume("root-2")
	r.release(t)
	c.RequireHolds(0, e2e.Samples{{Name: "meter", Time: newYear}: 7})
}
