package sites_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// The second half follows the runbook for a lost site.
func TestSitesFailInTurnAndALostOneIsRebuilt(t *testing.T) {
	const nine, whole = "a a a b b b c c c", "a b c"
	f := newFleet(t, e2e.Program(t), 9, "--sites", "a,b,c", "--shards", "3", "--leaves", "3", "--mids", "0", "--spares", "3")
	sender := f.startSender()
	f.awaitMap(nine, whole)

	f.kill(f.nodesIn("b"))
	f.awaitMap(nine, "a c")
	time.Sleep(5 * f.topology.HealAfter) // in which neither the map nor a replica may leave the site
	f.awaitMap(nine, "a c")
	sender.awaitSaves()

	f.kill(f.nodesIn("c"))
	f.start(f.nodesIn("b"))
	sender.awaitSaves()
	f.awaitMap(nine, "a b")
	f.awaitStatus("c 0/12 0/3 3 0 unreachable", "Site c needs 3 more spares")
	e2e.Eventually(t, func() error {
		var needed float64
		for _, n := range f.nodesIn("a") { // the first placer is among them
			metrics, _ := f.machines[n.Host()].Node(n.Name).Metrics(t.Context(), f.first.HTTP)
			needed += metrics["sluice_site_spares_needed"]
		}
		if needed != 3 {
			return fmt.Errorf("the alert's gauge is %v", needed)
		}
		return nil
	})
	f.first.Sluice("drain", loopback(2)).Exited(1, `in site "c"`)

	f.add(loopback(20), "--rack", "c", "--nodes", "1", "--roots", "1")
	f.add(loopback(21), "--rack", "c", "--nodes", "1")
	f.add(loopback(22), "--rack", "c", "--nodes", "1")
	f.awaitMap(nine, whole)
	for _, machine := range []int{2, 5, 8} {
		e2e.Run(t, "machine", "remove", loopback(machine), "--server", f.first.URL).Succeeded()
	}
	f.awaitStatus("c 10/12 3/3 3 0 degraded")
	saved := sender.stop()

	f.kill(f.nodesIn("a"))
	f.first = f.machines[loopback(20)]
	f.first.URL = f.first.Node("root-3").URL
	f.first.RequireHolds(0, saved)
}

// Each node gets the new program and the new file in one restart, so nodes of the last release, whose files have no sites, run beside it.
func TestRacksThatHaveDriftedBecomeSitesByARollingRestart(t *testing.T) {
	f := newFleet(t, e2e.Release(t, e2e.LastRelease), 6, "--shards", "2", "--leaves", "0", "--mids", "0", "--roots", "3", "--spares", "0", "--workers", "0")
	sender := f.startSender()
	f.add(loopback(20), "--rack", "1", "--nodes", "1", "--workers", "0")
	drifted := topology.InSite("3", f.topology.StorageOn(loopback(2)))[0]
	f.first.Sluice("drain", drifted.Name).Succeeded()

	f.topology.Sites = topology.Sites{"2", "1", "3"}
	for i, n := range f.topology.Nodes {
		machine := f.machines[n.Host()]
		f.must(f.topology.Save(machine.State().Source.Path))
		machine.Stop(n.Name)
		machine.Start(n.Name)
		machine.AwaitReady(n.Name)
		if i == 0 {
			f.awaitStatus(`"sites" is not set on 9 nodes`)
		}
	}
	f.awaitStatus("Shards without a replica in each site: [", "Site 3 needs 1 more spare,")

	f.first.Sluice("drain", "--undo", drifted.Name).Succeeded()
	f.awaitMap("1 1 2 2 3 3", "1 2 3")
	saved := sender.stop()
	f.kill(slices.DeleteFunc(f.nodesIn("1"), func(n *topology.Node) bool { return n.Role == topology.Root }))
	f.first.RequireHolds(0, saved)
}

func TestSitesOnOneMachineGrowOnlyWithASpareInEach(t *testing.T) {
	c := e2e.Up(t, "--sites", "a,b,c", "--shards", "1", "--leaves", "0", "--mids", "0", "--spares", "2", "--heal-after", "1s")
	saved := e2e.Interleaved(0, 20, 20, 20)
	c.Save(saved)
	c.Sluice("grow", "--shards", "2").Exited(1, `too few spares answer in site "c"`)
	c.Sluice("drain", "storage-0-c").Exited(1, `in site "c"`)
	e2e.Run(t, "up", "--dir", c.Dir, "--add-spares", "1").Succeeded()
	c.Sluice("grow", "--shards", "2").Succeeded()
	c.Kill("storage-0-b")
	c.Kill("spare-1")
	c.RequireHolds(-1<<40, saved)
}

// All processes are killed under load. The site that led stays dead, and then returns.
func TestTwoSitesGoOnAfterABlackoutAndTheFirstLeadsAgain(t *testing.T) {
	f := newFleet(t, e2e.Program(t), 9, "--sites", "a,b,c", "--notaries", "--shards", "3", "--leaves", "0", "--mids", "0", "--spares", "0", "--workers", "0")
	f.first = f.machines[loopback(1)]
	f.first.URL = f.first.Node("root-1").URL
	sender := f.startSender()
	f.awaitMap("a a a b b b c c c", "a b c")
	f.awaitLeadIn("a")
	sender.awaitSaves()

	for _, site := range []string{"a", "b", "c"} { // much sooner than any is fenced
		f.kill(f.nodesIn(site))
	}
	f.start(slices.Concat(f.nodesIn("b"), f.nodesIn("c")))
	sender.awaitSaves()
	f.awaitLeadIn("b")

	f.start(f.nodesIn("a"))
	f.awaitLeadIn("a")
	f.first.RequireHolds(0, sender.stop())
}

// awaitLeadIn waits until the storage nodes of a site all lead their shards.
func (f *fleet) awaitLeadIn(site string) {
	f.t.Helper()
	e2e.Eventually(f.t, func() error {
		for _, n := range f.nodesIn(site) {
			if n.Role != topology.Storage {
				continue
			}
			if metrics, _ := f.machines[n.Host()].Node(n.Name).Metrics(f.t.Context(), f.first.HTTP); metrics["sluice_replica_leading"] != 1 {
				return fmt.Errorf("%s does not lead", n.Name)
			}
		}
		return nil
	})
}
