package healing_test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// A site is a cluster with credentials, whose machines are loopback addresses.
type site struct {
	t                *testing.T
	dir, credentials string
	machines         map[string]*e2e.Cluster
}

func loopback(i int) string { return fmt.Sprint("127.0.0.", i) }

// newSite starts one shard on the machines 2 to 4, and a root on the first of them. The flags are for `sluice topology`.
func newSite(t *testing.T, flags ...string) *site {
	t.Helper()
	e2e.RequireLoopbacks(t)
	s := &site{t: t, dir: t.TempDir(), credentials: t.TempDir(), machines: map[string]*e2e.Cluster{}}
	file, hosts := filepath.Join(s.dir, "fleet.json"), []string{loopback(2), loopback(3), loopback(4)}
	_, port, _ := net.SplitHostPort(e2e.FreeAddress(t)) // and the rest of its block
	e2e.Run(t, slices.Concat([]string{"topology", "--out", file, "--data-dir", s.dir, "--base-port", port}, oneShard("--no-racks"), flags, hosts)...).Succeeded()
	e2e.Run(t, "certs", "--topology", file, "--out", s.credentials).Succeeded()
	actAsAdmin(t, s.credentials)
	for _, host := range hosts {
		e2e.Run(t, "init", "--topology", file, "--host", host).Succeeded()
	}
	for _, host := range hosts {
		s.machines[host] = e2e.New(t)
		s.machines[host].Up("--topology", file, "--host", host, "--credentials", s.credentials, "--wait", "0s")
	}
	s.awaitPlacers(s.machines[hosts[0]].URL, founders...)
	return s
}

func (s *site) add(server, host string, flags ...string) *e2e.Cluster {
	s.t.Helper()
	folder := filepath.Join(s.dir, host)
	e2e.Run(s.t, append([]string{"machine", "add", host, "--server", server, "--credentials", s.credentials, "--out", folder}, flags...)...).Succeeded()
	s.machines[host] = e2e.New(s.t)
	s.machines[host].Up("--topology", filepath.Join(folder, "topology.json"), "--host", host, "--credentials", s.credentials)
	return s.machines[host]
}

// switchOff keeps no ports, unlike Cluster.Down, since the site has claimed them.
func (s *site) switchOff(host string) {
	s.t.Helper()
	e2e.Run(s.t, "down", "--dir", s.machines[host].Dir).Succeeded()
}

func (s *site) awaitPlacers(server string, names ...string) {
	s.t.Helper()
	e2e.Eventually(s.t, func() error {
		said := e2e.Run(s.t, "status", "--server", server).Stdout
		if !strings.Contains(said, "The map has a quorum. Placers: "+strings.Join(names, ", ")+".") {
			return errors.New("the status says:\n" + said)
		}
		return nil
	})
}

func TestAFleetWhoseMachinesAreAllRenewedOutlastsAFault(t *testing.T) {
	s := newSite(t)
	first := s.machines[loopback(2)].URL
	token := strings.TrimSpace(e2e.Run(t, "token", "add", "meters", "--can", "write", "--server", first).Succeeded().Stdout)
	c := s.add(first, loopback(12), "--nodes", "1", "--roots", "1")
	c.URL = c.Node("root-1").URL
	for old := 2; old <= 4; old++ {
		if old > 2 {
			s.add(c.URL, loopback(old+10), "--nodes", "1")
		}
		e2e.Run(t, "drain", loopback(old), "--server", c.URL).Succeeded()
		s.switchOff(loopback(old))
		e2e.Run(t, "machine", "remove", loopback(old), "--server", c.URL).Succeeded()
	}
	s.awaitPlacers(c.URL, spares...)

	s.machines[loopback(14)].Signal("spare-2", syscall.SIGKILL)
	s.awaitPlacers(c.URL, spares[:2]...)
	want := e2e.Samples{}
	write := func() {
		at := 1767225600000 + int64(len(want))
		load := e2e.Command(t, "import", "--server", c.URL, "--unchecked", "-")
		load.Env = append(load.Environ(), "SLUICE_TOKEN="+token)
		load.Stdin = strings.NewReader(fmt.Sprintf("__name__,timestamp,value\nmeter,%d,1\n", at))
		e2e.Finish(t, load).Succeeded()
		want = want.With(e2e.Samples{{Name: "meter", Time: at}: 1})
	}
	write()
	for _, host := range []string{loopback(12), loopback(13)} {
		s.switchOff(host)
		for _, n := range s.machines[host].State().Nodes {
			s.machines[host].Start(n.Name)
		}
		s.machines[host].AwaitReady()
		write()
	}
	c.RequireHolds(since, want)
}

func TestRemovingARootBesideADeadMachineLeavesTheMapItsQuorum(t *testing.T) {
	s := newSite(t)
	server := s.machines[loopback(2)].URL
	s.add(server, loopback(9), "--roots", "1")
	s.awaitPlacers(server, append(slices.Clone(founders), "root-1")...)
	dying := s.machines[loopback(4)]
	dead := dying.State().Nodes[0].Name
	dying.Signal(dead, syscall.SIGKILL)
	e2e.Run(t, "machine", "remove", loopback(9), "--server", server).Succeeded()
	s.awaitPlacers(server, slices.DeleteFunc(slices.Clone(founders), func(name string) bool { return name == dead })...)
}

func actAsAdmin(t *testing.T, credentials string) {
	t.Helper()
	token, err := os.ReadFile(filepath.Join(credentials, "admin.token"))
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv("SLUICE_TOKEN", string(token))
	t.Setenv("SLUICE_CA_FILE", filepath.Join(credentials, "ca.pem"))
}
