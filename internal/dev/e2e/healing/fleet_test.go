package healing_test

import (
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Loopback addresses stand for machines.
func TestAReleasedFleetGetsAMachineWithItsOldCertificates(t *testing.T) {
	hosts, added := []string{"127.0.0.2", "127.0.0.3", "127.0.0.4"}, "127.0.0.5"
	e2e.RequireLoopbacks(t)
	dir := t.TempDir()
	file, credentials := filepath.Join(dir, "fleet.json"), filepath.Join(dir, "credentials")
	released := func(args ...string) { e2e.Finish(t, exec.Command(e2e.Release(t, "fd531f7c"), args...)).Succeeded() }
	_, port, _ := net.SplitHostPort(e2e.FreeAddress(t)) // and the rest of its block
	released(slices.Concat([]string{"topology", "--out", file, "--data-dir", dir, "--base-port", port}, oneShard(), hosts)...)
	released("certs", "--topology", file, "--out", credentials)
	for _, host := range hosts {
		released("init", "--topology", file, "--host", host)
	}
	fleet, err := topology.Load(file)
	if err != nil {
		t.Fatal(err)
	}
	for _, n := range fleet.Nodes {
		n.Rack = n.Host()
	}
	if err := fleet.Save(file); err != nil {
		t.Fatal(err)
	}
	actAsAdmin(t, credentials)
	var machines []*e2e.Cluster
	for _, host := range hosts {
		m := e2e.New(t)
		m.Up("--topology", file, "--host", host, "--credentials", credentials, "--wait", "0s")
		machines = append(machines, m)
	}
	c := machines[0] // it has the root, and storage-0-c
	load := e2e.Command(t, "import", "--server", c.URL, "-")
	load.Stdin = strings.NewReader("__name__,timestamp,value\nmeter,1767225600000,1\n")
	e2e.Finish(t, load).Succeeded()

	folder := filepath.Join(dir, added)
	advice := e2e.Run(t, "machine", "add", added, "--rack", hosts[0], "--nodes", "1", "--server", c.URL, "--credentials", credentials, "--out", folder).Succeeded()
	_, command, _ := strings.Cut(advice.Stdout, "sluice ")
	m := e2e.New(t)
	up := e2e.Command(t, strings.Fields(strings.Replace(command, "--dir run", "--dir "+m.Dir, 1))...)
	up.Dir = folder
	e2e.Finish(t, up).Succeeded()

	c.Sluice("drain", hosts[1]).Succeeded()
	if c.Metric("storage-0-c", "sluice_replica_shares_rack") != 1 {
		t.Error("no alert says that the spare has put two replicas into one rack")
	}
	machines[1].Down()
	e2e.Run(t, "machine", "remove", hosts[1], "--server", c.URL).Succeeded()
	machines[2].Down()
	c.Restart("root-0")
	c.RequireHolds(since, e2e.Samples{{Name: "meter", Time: 1767225600000}: 1})
}
