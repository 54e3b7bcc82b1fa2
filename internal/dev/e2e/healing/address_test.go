package healing_test

import (
	"context"
	"net"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Only the added machine's own file lists its node.
func TestANodeThatWasAddedChangesItsAddress(t *testing.T) {
	const stranded = "the node does not rejoin at its new address"
	knownbug.Expect(t, stranded, func(t *testing.T) {
		const moved = "spare-0"
		s, host := newSite(t, "--workers", "0"), loopback(9)
		server := s.machines[loopback(2)].URL
		added := s.add(server, host, "--nodes", "1", "--workers", "0")
		e2e.Run(t, "drain", "storage-0-a", "--server", server).Succeeded()
		added.Stop(moved)

		file, err := topology.Load(added.TopologyFile())
		if err != nil {
			t.Fatal(err)
		}
		_, port, _ := net.SplitHostPort(e2e.FreeAddress(t))
		file.Node(moved).Address = net.JoinHostPort(host, port)
		if err := file.Save(added.TopologyFile()); err != nil {
			t.Fatal(err)
		}
		added.Start(moved)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if err := added.State().AwaitReady(ctx, added.Dir); err != nil {
			t.Fatalf("%s: %v", stranded, err)
		}
	})
}
