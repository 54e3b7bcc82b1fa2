// These tests run clusters in three sites, with TLS, as the manual deploys them. Loopback addresses stand for machines.
// A site loses power by having its processes killed, so writes that were not synced survive.
package sites_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestMain(m *testing.M) { e2e.Main(m) }

// A fleet is a cluster on several machines. Its clients use the root of the first machine.
type fleet struct {
	t                         *testing.T
	program, dir, credentials string
	// file is the latest topology file, and topology its content.
	file     string
	topology *topology.Topology
	machines map[string]*e2e.Cluster
	first    *e2e.Cluster
	// links and siteFiles are set by layLinks.
	links     map[string]*link
	siteFiles map[string]string
}

func loopback(machine int) string { return fmt.Sprint("127.0.0.", 2+machine) }

// newFleet has a program deploy a cluster on so many machines, which take turns among three racks.
// Nodes that are started later run the current program.
func newFleet(t *testing.T, program string, machines int, flags ...string) *fleet {
	t.Helper()
	f := planFleet(t, program, machines, flags...)
	f.launch()
	return f
}

// planFleet is newFleet, up to the start of the machines.
func planFleet(t *testing.T, program string, machines int, flags ...string) *fleet {
	t.Helper()
	e2e.RequireLoopbacks(t)
	f := &fleet{t: t, program: program, dir: t.TempDir(), credentials: t.TempDir(), machines: map[string]*e2e.Cluster{}}
	file := filepath.Join(f.dir, "fleet.json")
	_, port, _ := net.SplitHostPort(e2e.FreeAddress(t)) // and the rest of its block
	plan := append([]string{"topology", "--out", file, "--data-dir", f.dir, "--base-port", port, "--heal-after", "2s"}, flags...)
	for machine := range machines {
		plan = append(plan, loopback(machine))
	}
	f.run(plan...)
	f.run("certs", "--topology", file, "--out", f.credentials)
	token, err := os.ReadFile(filepath.Join(f.credentials, "admin.token"))
	f.must(err)
	t.Setenv("SLUICE_TOKEN", strings.TrimSpace(string(token)))
	t.Setenv("SLUICE_CA_FILE", filepath.Join(f.credentials, "ca.pem"))
	f.load(file)
	for machine := range machines {
		f.run("init", "--topology", file, "--host", loopback(machine))
	}
	return f
}

func (f *fleet) launch() {
	f.t.Helper()
	for machine := 0; len(f.topology.NodesOn(loopback(machine))) > 0; machine++ {
		f.up(loopback(machine), f.credentials)
	}
	for _, m := range f.machines {
		m.AwaitReady()
	}
	f.first = f.machines[loopback(0)]
}

func (f *fleet) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fleet) run(args ...string) {
	f.t.Helper()
	e2e.Finish(f.t, exec.Command(f.program, args...)).Succeeded()
}

func (f *fleet) load(file string) {
	f.t.Helper()
	loaded, err := topology.Load(file)
	f.must(err)
	f.file, f.topology = file, loaded
}

func (f *fleet) up(host, credentials string) {
	f.t.Helper()
	m := e2e.New(f.t)
	file := cmp.Or(f.siteFiles[f.topology.NodesOn(host)[0].Rack], f.file)
	f.run("up", "--dir", m.Dir, "--topology", file, "--host", host, "--credentials", credentials)
	client, err := m.State().HTTPClient()
	f.must(err)
	m.URL, m.HTTP, f.machines[host] = m.State().URL, client, m
}

// add adds a machine, and starts it from the folder that the command writes.
func (f *fleet) add(host string, flags ...string) {
	f.t.Helper()
	folder := filepath.Join(f.dir, host)
	f.run(append([]string{"machine", "add", host, "--server", f.first.URL, "--credentials", f.credentials, "--out", folder}, flags...)...)
	f.load(filepath.Join(folder, "topology.json"))
	f.up(host, filepath.Join(folder, "credentials"))
}

func (f *fleet) nodesIn(rack string) []*topology.Node { return topology.InSite(rack, f.topology.Nodes) }

func (f *fleet) kill(nodes []*topology.Node) {
	f.t.Helper()
	for _, n := range nodes {
		f.machines[n.Host()].Kill(n.Name)
	}
}

func (f *fleet) start(nodes []*topology.Node) {
	f.t.Helper()
	for _, n := range nodes {
		f.machines[n.Host()].Start(n.Name)
	}
}

// send makes a request of the first root, as the admin. Any goroutine may call it.
func (f *fleet) send(method, path string, header http.Header, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.first.URL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	maps.Copy(request.Header, header)
	request.Header.Set("Authorization", "Bearer "+os.Getenv("SLUICE_TOKEN"))
	return f.first.HTTP.Do(request)
}

// racksOf returns the racks of some nodes, sorted and joined by spaces.
func (f *fleet) racksOf(names []string) string {
	var racks []string
	for _, name := range names {
		racks = append(racks, f.topology.Node(name).Rack)
	}
	slices.Sort(racks)
	return strings.Join(racks, " ")
}

// awaitMap waits until the placers, and the voters of every shard, are in the given racks.
func (f *fleet) awaitMap(placers, voters string) {
	f.t.Helper()
	e2e.Eventually(f.t, func() error {
		response, err := f.send(http.MethodGet, status.MapPath, nil, nil)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		var m status.Map
		err = json.NewDecoder(response.Body).Decode(&m)
		isOther := func(s status.Seats) bool { return f.racksOf(s.Voters) != voters }
		if err != nil || f.racksOf(m.Placers) != placers || slices.ContainsFunc(m.Shards, isOther) {
			return fmt.Errorf("want placers in %s and voters in %s, but the map is %+v (%w)", placers, voters, m, err)
		}
		return nil
	})
}

// awaitStatus waits until `sluice status` says some things, however it spaces them.
func (f *fleet) awaitStatus(phrases ...string) {
	f.t.Helper()
	e2e.Eventually(f.t, func() error {
		text := f.first.Sluice("status").Stdout
		for _, phrase := range phrases {
			if !strings.Contains(strings.Join(strings.Fields(text), " "), phrase) {
				return fmt.Errorf("the status lacks %q:\n%s", phrase, text)
			}
		}
		return nil
	})
}

// A sender writes to every shard until it is stopped. It repeats each request until that is saved, as Prometheus does.
type sender struct {
	t     *testing.T
	mu    sync.Mutex
	saved e2e.Samples
	// isStopping ends the sender after its current request, and done is closed then.
	isStopping bool
	done       chan struct{}
}

func (f *fleet) startSender() *sender {
	s := &sender{t: f.t, saved: e2e.Samples{}, done: make(chan struct{})}
	go func() {
		defer close(s.done)
		for at := int64(0); ; at++ {
			batch := e2e.Samples{}
			for i := range 40 {
				batch[e2e.Point{Name: fmt.Sprint("meter_", i), Time: 1767225600000 + at}] = float64(at)
			}
			if !f.insistOnSaving(batch) || !s.record(batch) {
				return
			}
		}
	}()
	return s
}

// insistOnSaving returns false if the test has ended first.
func (f *fleet) insistOnSaving(batch e2e.Samples) bool {
	header, body := batch.RemoteWrite()
	for f.t.Context().Err() == nil {
		time.Sleep(20 * time.Millisecond)
		if response, err := f.send(http.MethodPost, "/api/v1/write", header, body); err == nil {
			if response.Body.Close(); response.StatusCode == http.StatusNoContent {
				return true
			}
		}
	}
	return false
}

func (s *sender) record(batch e2e.Samples) (goesOn bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.Copy(s.saved, batch)
	return !s.isStopping
}

func (s *sender) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.saved)
}

// awaitSaves waits until a request is saved that began after this call.
func (s *sender) awaitSaves() {
	s.t.Helper()
	for range 2 {
		before := s.count()
		e2e.Eventually(s.t, func() error {
			if s.count() == before {
				return fmt.Errorf("nothing is saved after the first %d samples", before)
			}
			return nil
		})
	}
}

// stop returns all that was sent, which has all been saved.
func (s *sender) stop() e2e.Samples {
	s.t.Helper()
	s.awaitSaves()
	s.mu.Lock()
	s.isStopping = true
	s.mu.Unlock()
	<-s.done
	return s.saved
}
