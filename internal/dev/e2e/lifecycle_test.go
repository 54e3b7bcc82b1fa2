package e2e_test

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"kestrelgrid.example/sluice/internal/base/cgroup"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/launch/cluster"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// tiny returns the flags of a cluster of five nodes with some generated series, and then more.
func tiny(more ...string) []string {
	return append([]string{"--shards", "1", "--leaves", "1", "--mids", "0", "--synthetic-series", "500"}, more...)
}

// requireReferenceExport exports tiny's series, and compares the trailer with the reference.
func requireReferenceExport(t *testing.T, url string, environment ...string) {
	t.Helper()
	query := []string{"--match", `{source="synthetic"}`, "--start", "2026-01-05T00:00:00Z", "--end", "2026-01-05T23:59:59Z"}
	want := e2e.Run(t, append([]string{"reference", "--synthetic-series", "500", "--seed", "1"}, query...)...).Succeeded().Stdout
	export := e2e.Command(t, append([]string{"export", "--server", url, "--format", "none"}, query...)...)
	export.Env = append(os.Environ(), environment...)
	if got := e2e.Finish(t, export).Succeeded().LastLine(); got != strings.TrimSpace(want) {
		t.Fatalf("the trailer is %s, want %s", got, want)
	}
}

// requireGone checks from outside that nothing is left of the nodes.
func requireGone(t *testing.T, nodes []cluster.Node) {
	t.Helper()
	for _, n := range nodes {
		e2e.Eventually(t, func() error {
			state, _ := exec.Command(e2e.Tool(t, "ps"), "-o", "stat=", "-p", fmt.Sprint(n.PID)).Output() // it fails if there is no such process
			if len(state) > 0 && state[0] != 'Z' {
				return fmt.Errorf("%s still has a process, in the state %s", n.Name, state)
			}
			return nil
		})
		if n.Cgroup != "" && n.Cgroup.Parent().Exists() {
			t.Errorf("the cgroup %s is still there", n.Cgroup.Parent())
		}
	}
}

func TestUpDescribesItsNodes(t *testing.T) {
	t.Parallel()
	c := e2e.New(t)
	up := e2e.Command(t, "up", "--dir", filepath.Base(c.Dir), "--shards", "2", "--leaves", "2", "--mids", "2", "--upper-mids", "1",
		"--memory", "96MiB", "--storage-memory", "128MiB", "--synthetic-series", "500")
	up.Dir = filepath.Dir(c.Dir)
	out := e2e.Finish(t, up).Succeeded()

	var file struct {
		URL   string
		Nodes []map[string]any
	}
	if err := json.Unmarshal(readFile(t, c.Dir, "cluster.json"), &file); err != nil {
		t.Fatal(err)
	}
	var summary []string
	for _, n := range file.Nodes {
		summary = append(summary, fmt.Sprint(n["name"], " ", n["role"], " ", n["shard"]))
		if dir, _ := n["data_dir"].(string); filepath.IsAbs(dir) != (n["role"] == "storage") {
			t.Errorf("%s has the data_dir %q", n["name"], dir)
		}
	}
	want := "root-0 root <nil>, mid3-0 mid <nil>, mid-0 mid <nil>, mid-1 mid <nil>, leaf-0 leaf <nil>, leaf-1 leaf <nil>, " +
		"storage-0-a storage 0, storage-0-b storage 0, storage-0-c storage 0, storage-1-a storage 1, storage-1-b storage 1, storage-1-c storage 1, " +
		"worker-0 worker <nil>, worker-1 worker <nil>"
	if got := strings.Join(summary, ", "); got != want || file.URL != file.Nodes[0]["url"] {
		t.Fatalf("cluster.json has the url %s and the nodes %s", file.URL, got)
	}
	requireReferenceExport(t, file.URL) // through four tiers

	for name, limit := range map[string]int{"root-0": 96 << 20, "storage-1-c": 128 << 20} {
		n := c.Node(name)
		if n.Cgroup == "" {
			out.Exited(0, "without memory caps")
			continue
		}
		if own, _ := cgroup.Own(); n.Cgroup.Parent().Parent() != own {
			t.Errorf("%s is not below this process's cgroup, %s", n.Cgroup, own)
		}
		files, _ := filepath.Glob(filepath.Join(string(n.Cgroup), "memory.[lm][ia][mx]*"))
		got := fmt.Sprintf("%s%s", readFile(t, string(n.Cgroup), "cgroup.procs"), readFile(t, files[0]))
		if want := fmt.Sprintf("%d\n%d\n", n.PID, limit); got != want {
			t.Errorf("%s has the processes and limit %q, want %q", n.Cgroup, got, want)
		}
	}
}

func readFile(t *testing.T, path ...string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(path...))
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func TestDownThenUpAgain(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, tiny("--memory", "1GiB")...)
	before := c.State()
	e2e.Run(t, "up", "--dir", c.Dir).Exited(1, "already running")
	c.RequireAlive()

	c.Pause("storage-0-a")
	c.Kill("leaf-0")
	c.Down()
	requireGone(t, before.Nodes)
	c.Down()

	e2e.Run(t, "up", "--dir", c.Dir, "--shards", "2", "--seed", "9").Exited(2, "--shards 2 contradicts", "--seed 9 contradicts")
	c.Up("--memory", "1024MiB")
	if c.URL != before.URL {
		t.Errorf("the root moved from %s to %s", before.URL, c.URL)
	}
	requireReferenceExport(t, c.URL)
}

func TestStartsAtOnceAreAllRecorded(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, tiny()...)
	e2e.Run(t, "start", "--dir", c.Dir, "leaf-0").Exited(1, "already running")
	e2e.Run(t, "start", "--dir", c.Dir, "leaf-9").Exited(1, `no node "leaf-9"`)

	before := c.State()
	var starts []*exec.Cmd
	for _, n := range before.Nodes {
		c.Signal(n.Name, syscall.SIGKILL)
		starts = append(starts, e2e.Command(t, "start", "--dir", c.Dir, n.Name), e2e.Command(t, "start", "--dir", c.Dir, n.Name))
	}
	for _, start := range starts {
		if err := start.Start(); err != nil {
			t.Fatal(err)
		}
	}
	succeeded := 0
	for _, start := range starts {
		if start.Wait() == nil {
			succeeded++
		}
	}
	if succeeded != len(before.Nodes) {
		t.Errorf("%d starts succeeded, want one for each of %d nodes", succeeded, len(before.Nodes))
	}
	for _, old := range before.Nodes {
		if n := c.Node(old.Name); n.PID == old.PID || c.TrySignal(n.Name, 0) != nil || n.URL != old.URL {
			t.Errorf("%s was %+v, and is now %+v", n.Name, old, n)
		}
	}
	c.AwaitReady()
	requireReferenceExport(t, c.URL)
}

func TestAPortInUseIsNamed(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, tiny()...)
	c.Kill("leaf-0")
	address := strings.TrimPrefix(c.Node("leaf-0").URL, "http://")
	var squatter net.Listener
	e2e.Eventually(t, func() (err error) {
		squatter, err = net.Listen("tcp", address)
		return err
	})
	defer squatter.Close()
	e2e.Run(t, "start", "--dir", c.Dir, "leaf-0").Exited(1, "leaf-0", address, "in use")
	c.Down()
	e2e.Run(t, "up", "--dir", c.Dir).Exited(0, "leaf-0", address, "in use")
	requireReferenceExport(t, c.URL) // the root's port was free
}

func TestAFailedUpLeavesNothingRunning(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, tiny()...)
	c.Down()
	a, b := c.Node("storage-0-a").DataDir, c.Node("storage-0-b").DataDir
	for _, move := range [][2]string{{a, a + ".away"}, {b, a}, {a + ".away", b}} {
		if err := os.Rename(move[0], move[1]); err != nil {
			t.Fatal(err)
		}
	}
	e2e.Run(t, "up", "--dir", c.Dir).Exited(1, "storage-0-", "exited", "replica")
	requireGone(t, c.State().Nodes)
}

func TestARestartNeverFormats(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, tiny()...)
	// A stop in good order may fence the replica that goes first. The third then has everything, and refills both.
	for _, name := range []string{"storage-0-c", "storage-0-b", "storage-0-a"} {
		c.Kill(name)
	}
	c.Down()
	c.Wipe("storage-0-a")
	c.Wipe("storage-0-b")
	e2e.Run(t, "up", "--dir", c.Dir, "--wait", "2s").Exited(1, "not ready", "keep running")
	c.RequireAlive() // so that the operator can decide
}

func TestDownSparesAStrangerWithAnOldPid(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, tiny()...)
	old := c.Node("leaf-0").PID
	c.Kill("leaf-0")
	stranger := exec.CommandContext(t.Context(), "cat")
	input, err := stranger.StdinPipe()
	if err != nil || stranger.Start() != nil {
		t.Fatal("cannot start cat")
	}
	for _, file := range []string{"cluster.json", "run/leaf-0.pid"} {
		text := strings.Replace(string(readFile(t, c.Dir, file)), fmt.Sprint(`"pid": `, old), fmt.Sprint(`"pid": `, stranger.Process.Pid), 1)
		if filepath.Ext(file) == ".pid" {
			text = fmt.Sprintln(stranger.Process.Pid)
		}
		if err := os.WriteFile(filepath.Join(c.Dir, file), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	c.Down()
	input.Close()
	if err := stranger.Wait(); err != nil {
		t.Errorf("the stranger ended with %v", err)
	}
}

func TestACopiedFolderUsesItsOwnDisks(t *testing.T) {
	t.Parallel()
	original, copied := e2e.Up(t, tiny()...), e2e.New(t)
	original.Down()
	if err := os.CopyFS(copied.Dir, os.DirFS(original.Dir)); err != nil {
		t.Fatal(err)
	}
	copied.Up()
	if dir := copied.Node("storage-0-a").DataDir; filepath.Dir(dir) != copied.Dir {
		t.Errorf("the copy runs on %s", dir)
	}
}

// Three loopback addresses stand for three machines.
func TestAFleetStartsAMachineAtATime(t *testing.T) {
	t.Parallel()
	hosts := []string{"127.0.0.2", "127.0.0.3", "127.0.0.4"}
	e2e.RequireLoopbacks(t)
	dir := t.TempDir()
	file, credentials := filepath.Join(dir, "fleet.json"), filepath.Join(dir, "credentials")
	_, port, _ := net.SplitHostPort(e2e.FreeAddress(t)) // and the rest of its block
	plan := append(tiny("--out", file, "--data-dir", dir, "--base-port", port), hosts...)
	e2e.Run(t, append([]string{"topology"}, plan...)...).Succeeded()
	e2e.Run(t, append([]string{"topology"}, plan...)...).Exited(1, "exists")
	e2e.Run(t, "certs", "--topology", file, "--out", credentials).Succeeded()

	var machines []*e2e.Cluster
	for _, host := range hosts {
		m := e2e.New(t)
		e2e.Run(t, "init", "--topology", file, "--host", host).Succeeded()
		e2e.Run(t, "up", "--dir", m.Dir, "--topology", file, "--host", host, "--credentials", credentials).Succeeded()
		if stored := m.State().WithRole(topology.Storage); len(stored) != 1 {
			t.Fatalf("%s has %d replicas of the one shard", host, len(stored))
		}
		machines = append(machines, m)
	}
	for _, m := range machines {
		m.AwaitReady()
	}
	e2e.Run(t, "init", "--topology", file, "--name", "storage-0-a").Exited(1, "storage-0-a")
	machines[1].Restart("leaf-0")
	machines[2].Down()
	machines[2].Up()
	requireReferenceExport(t, machines[2].URL,
		"SLUICE_CA_FILE="+filepath.Join(credentials, "ca.pem"), "SLUICE_TOKEN="+string(readFile(t, credentials, "read.token")))
}

func TestWrongUsage(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for phrase, args := range map[string][]string{
		"unknown command":       {"upp"},
		"unknown flag":          {"up", "--dir", dir, "--shard", "1"},
		"--dir is required":     {"up"},
		"--shards must be":      {"up", "--dir", dir, "--shards", "0"},
		"64MiB or more":         {"up", "--dir", dir, "--memory", "10MB"},
		"a size such as":        {"up", "--dir", dir, "--memory", "plenty"},
		"mix or noise":          {"up", "--dir", dir, "--synthetic-values", "sine"},
		"mids need leaves":      {"up", "--dir", dir, "--leaves", "0"},
		"go after --":           {"up", "--dir", dir, "now"},
		"accepts 1 arg":         {"start", "--dir", dir},
		"takes 3 machines":      {"topology", "db1", "db2"},
		"missing [host]":        {"up", "--dir", dir, "--topology", "fleet.json"},
		"at least one of the f": {"init", "--topology", "fleet.json"},
	} {
		e2e.Run(t, args...).Exited(2, phrase, "--help")
	}
	e2e.Run(t, "down", "--dir", dir).Exited(1, "there is no cluster")
}
