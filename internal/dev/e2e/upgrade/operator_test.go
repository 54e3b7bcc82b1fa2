package upgrade_test

import (
	"os/exec"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestOperatorsOfEitherReleaseAreKnown(t *testing.T) {
	t.Parallel()
	old, current := e2e.Release(t, e2e.LastRelease), e2e.Program(t)
	for nodes, client := range map[string]string{old: current, current: old} {
		c := e2e.New(t)
		e2e.Finish(t, exec.Command(nodes, "up", "--dir", c.Dir, "--shards", "1", "--leaves", "0", "--mids", "0")).Succeeded()
		e2e.Finish(t, exec.Command(client, "machine", "hold", "127.0.0.1", "--for", "1h", "--server", c.State().URL)).Succeeded()
	}
}
