package operations

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Four loopback addresses stand for machines in three racks, so the first and the last share one.
// The steps are those of the runbook.
func TestAReplicaThatSharesARackIsNamedAndCanBeMoved(t *testing.T) {
	hosts := []string{"127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5"}
	e2e.RequireLoopbacks(t)
	dir := t.TempDir()
	file, credentials := filepath.Join(dir, "fleet.json"), filepath.Join(dir, "credentials")
	_, port, _ := net.SplitHostPort(e2e.FreeAddress(t)) // and the rest of its block
	plan := []string{"topology", "--shards", "3", "--leaves", "0", "--mids", "0", "--out", file, "--data-dir", dir, "--base-port", port}
	e2e.Run(t, slices.Concat(plan, []string{"--no-racks"}, hosts)...).Succeeded() // as a9136c6 dealt them
	e2e.Run(t, "certs", "--topology", file, "--out", credentials).Succeeded()
	token, err := os.ReadFile(filepath.Join(credentials, "admin.token"))
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv("SLUICE_TOKEN", string(token))
	t.Setenv("SLUICE_CA_FILE", filepath.Join(credentials, "ca.pem"))
	fleet, err := topology.Load(file)
	if err != nil {
		t.Fatal(err)
	}
	fleet.NoRacks = false
	save := func() {
		if err := fleet.Save(file); err != nil {
			t.Fatal(err)
		}
	}
	save()
	machines := map[string]*e2e.Cluster{}
	for _, host := range hosts {
		machines[host] = e2e.New(t)
		e2e.Run(t, "init", "--topology", file, "--host", host).Succeeded()
		machines[host].Up("--topology", file, "--host", host, "--credentials", credentials, "--wait", "0s")
	}
	machineOf := func(n *topology.Node) *e2e.Cluster { return machines[n.Host()] }
	root := fleet.Node("root-0")
	c := machineOf(root)
	for _, m := range machines {
		m.AwaitReady()
	}
	saved, table := e2e.Samples{}, "__name__,timestamp,value\n"
	for i := range 30 {
		saved[e2e.Point{Name: fmt.Sprint("meter_", i), Time: 1767225600000}] = 1
		table += fmt.Sprintf("meter_%d,1767225600000,1\n", i)
	}
	load := e2e.Command(t, "import", "--server", c.URL, "-")
	load.Stdin = strings.NewReader(table)
	e2e.Finish(t, load).Succeeded()

	if text := c.Sluice("status", "--check").Succeeded().Stdout; !strings.Contains(text, "racks unknown: 4") {
		t.Errorf("the check does not miss the racks:\n%s", text)
	}
	rackOf := func(n *topology.Node) string { return fmt.Sprint(slices.Index(hosts, n.Host()) % 3) }
	for _, n := range fleet.Nodes {
		n.Rack = rackOf(n)
	}
	save()
	const name, advice = "storage-2-b", "share a rack with a peer: 1"
	restart := func(names ...string) {
		for _, name := range names {
			machine := machineOf(fleet.Node(name))
			machine.Stop(name)
			machine.Start(name)
			machine.AwaitReady(name)
		}
	}
	restart(name, root.Name)
	if text := c.Sluice("status", "--check").Succeeded().Stdout; !strings.Contains(text, advice) {
		t.Errorf("the check does not speak of racks:\n%s", text)
	}
	var cluster status.Cluster
	if err := json.Unmarshal([]byte(c.Sluice("status", "--json").Succeeded().Stdout), &cluster); err != nil {
		t.Fatal(err)
	}
	moved := fleet.Node(name)
	if len(cluster.Moves) != 1 || cluster.Moves[0].Node != name || machineOf(moved).Metric(name, "sluice_replica_shares_rack") != 1 {
		t.Fatalf("the moves are %v, or the gauge is not set", cluster.Moves)
	}

	machineOf(moved).Stop(name)
	_, port, _ = net.SplitHostPort(e2e.FreeAddress(t))
	moved.Address = net.JoinHostPort(cluster.Moves[0].To[0], port)
	moved.Rack = rackOf(moved)
	save()
	e2e.Run(t, "certs", "--topology", file, "--out", credentials).Succeeded()
	if err := os.RemoveAll(moved.DataDir); err != nil {
		t.Fatal(err)
	}
	restart("storage-2-a", "storage-2-c", root.Name)
	machineOf(moved).Start(name)
	machineOf(moved).AwaitReady(name)
	if text := c.Sluice("status").Succeeded().Stdout; strings.Contains(text, "share a rack") {
		t.Errorf("after the move:\n%s", text)
	}

	for _, n := range fleet.Nodes {
		if n != root && (n.Host() == hosts[0] || n.Host() == hosts[3]) {
			machineOf(n).Kill(n.Name)
		}
	}
	c.RequireHolds(0, saved)
}
