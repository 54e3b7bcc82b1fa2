package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/cgroup"
	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/launch/cluster"
	"kestrelgrid.example/sluice/internal/launch/ports"
)

// A Cluster is a set of real processes that is stopped when its test ends.
// A method that fails ends the test, so call them from the test's goroutine.
type Cluster struct {
	Dir string
	// URL is the first root's.
	URL string
	// HTTP trusts the cluster's certificates, if it has any.
	HTTP *http.Client
	// Environment is what Up and Start add to that of the nodes.
	Environment []string

	t     testing.TB
	guard ports.Guard
	// beforeStop runs keepPorts once.
	beforeStop func()
}

// Up starts a new cluster with the given flags of `sluice up`, and waits until it is ready.
func Up(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	c := New(t)
	c.Up(flags...)
	return c
}

// UpRelease is Up with the binary of an earlier commit, and without credentials.
func UpRelease(t testing.TB, commit string, flags ...string) *Cluster {
	t.Helper()
	c := New(t)
	up := append([]string{"up", "--dir", c.Dir, "--wait", Patience.String()}, flags...)
	Finish(t, exec.Command(Release(t, commit), up...)).Succeeded()
	c.URL, c.HTTP = c.State().URL, http.DefaultClient
	return c
}

// New returns a folder for a cluster, without starting one.
func New(t testing.TB) *Cluster {
	t.Helper()
	c := &Cluster{Dir: t.TempDir(), t: t}
	c.beforeStop = sync.OnceFunc(c.keepPorts)
	dismiss, err := cluster.DownOnExit(c.Dir, Program(t))
	c.check(err)
	t.Cleanup(func() {
		defer dismiss()
		defer c.guard.Release()
		if _, err := os.Stat(c.TopologyFile()); err != nil {
			return
		}
		if t.Failed() {
			c.printLogs()
		}
		if out := Finish(t, exec.Command(Program(t), "down", "--dir", c.Dir)); out.Status != 0 {
			t.Errorf("stopping the cluster: %s", out.Stderr)
		}
	})
	return c
}

// Up starts the cluster, or starts it again after Down.
func (c *Cluster) Up(flags ...string) {
	c.t.Helper()
	up := Command(c.t, append([]string{"up", "--dir", c.Dir, "--wait", Patience.String()}, flags...)...)
	up.Env = append(up.Environ(), c.Environment...)
	Finish(c.t, up).Succeeded()
	state := c.State()
	client, err := state.HTTPClient()
	c.check(err)
	client.Transport = WithTickets{asOperator{client.Transport}}
	c.URL, c.HTTP = state.URL, client
}

// Down stops every node, and keeps the data.
func (c *Cluster) Down() {
	c.t.Helper()
	c.beforeStop()
	Run(c.t, "down", "--dir", c.Dir).Succeeded()
}

// Sluice runs a command that takes --server against the first root.
func (c *Cluster) Sluice(command string, args ...string) Outcome {
	c.t.Helper()
	return Run(c.t, append([]string{command, "--server", c.URL}, args...)...)
}

// TopologyFile returns the path of the cluster's topology.
func (c *Cluster) TopologyFile() string { return filepath.Join(c.Dir, cluster.TopologyFile) }

// State returns the present cluster.json.
func (c *Cluster) State() *cluster.State {
	c.t.Helper()
	state, err := cluster.ReadState(c.Dir)
	c.check(err)
	return state
}

// Node returns a node's present entry in cluster.json.
func (c *Cluster) Node(name string) cluster.Node {
	c.t.Helper()
	node := c.State().Node(name)
	if node == nil {
		c.t.Fatalf("the cluster has no node %s", name)
	}
	return *node
}

// Signal sends a signal to a running node.
func (c *Cluster) Signal(name string, sig syscall.Signal) {
	c.t.Helper()
	if sig != syscall.SIGSTOP && sig != syscall.SIGCONT {
		c.beforeStop()
	}
	c.check(c.TrySignal(name, sig))
}

// TrySignal sends a signal at once, from any goroutine. It fails unless the node runs.
func (c *Cluster) TrySignal(name string, sig syscall.Signal) error {
	return cluster.Signal(c.Dir, name, sig)
}

// Kill crashes a node, and waits until it is gone.
func (c *Cluster) Kill(name string) { c.t.Helper(); c.end(name, syscall.SIGKILL) }

// Stop asks a node to drain, and waits until it is gone.
func (c *Cluster) Stop(name string) { c.t.Helper(); c.end(name, syscall.SIGTERM) }

// Pause freezes a node, with its connections open. On Linux it waits for that, since
// the node's other threads go on until the one that takes the signal has got a core.
func (c *Cluster) Pause(name string) {
	c.t.Helper()
	c.Signal(name, syscall.SIGSTOP)
	pid := c.Node(name).PID
	Eventually(c.t, func() error {
		threads, _ := procfs.AllThreads(pid)
		for _, thread := range threads {
			if stat, err := thread.Stat(); err == nil && (stat.State == "R" || stat.State == "S") {
				return fmt.Errorf("thread %d of %s still runs", thread.PID, name)
			}
		}
		return nil
	})
}

// Resume undoes Pause.
func (c *Cluster) Resume(name string) { c.t.Helper(); c.Signal(name, syscall.SIGCONT) }

func (c *Cluster) end(name string, sig syscall.Signal) {
	c.t.Helper()
	c.Signal(name, sig)
	Eventually(c.t, func() error {
		if cluster.Running(c.Dir, name) {
			return fmt.Errorf("%s outlives the signal %q", name, sig)
		}
		return nil
	})
}

// Start starts a stopped node. It then listens, but may not be ready.
func (c *Cluster) Start(name string) {
	c.t.Helper()
	start := Command(c.t, "start", "--dir", c.Dir, name)
	start.Env = append(start.Environ(), c.Environment...)
	Finish(c.t, start).Succeeded()
}

// Restart crashes a node, starts it, and waits until it is ready.
func (c *Cluster) Restart(name string) {
	c.t.Helper()
	c.Kill(name)
	c.Start(name)
	c.AwaitReady(name)
}

// Wipe deletes the data of a stopped storage node.
func (c *Cluster) Wipe(name string) {
	c.t.Helper()
	if cluster.Running(c.Dir, name) {
		c.t.Fatalf("%s must be stopped before it is wiped", name)
	}
	c.check(os.RemoveAll(c.Node(name).DataDir))
}

// AwaitReady waits until the named nodes are ready, or all nodes if none is named.
func (c *Cluster) AwaitReady(names ...string) {
	c.t.Helper()
	state := c.State()
	state.Nodes = c.nodes(names)
	ctx, cancel := context.WithTimeout(c.t.Context(), Patience)
	defer cancel()
	c.check(state.AwaitReady(ctx, c.Dir))
}

// AwaitIdle waits until the named nodes, or all nodes, have no open stream and no reserved memory.
func (c *Cluster) AwaitIdle(names ...string) {
	c.t.Helper()
	var all errgroup.Group
	for _, n := range c.nodes(names) {
		all.Go(func() error { return await(func() error { return n.Idle(c.t.Context(), c.HTTP) }) })
	}
	c.check(all.Wait())
}

func (c *Cluster) nodes(names []string) []cluster.Node {
	c.t.Helper()
	if len(names) == 0 {
		return c.State().Nodes
	}
	var nodes []cluster.Node
	for _, name := range names {
		nodes = append(nodes, c.Node(name))
	}
	return nodes
}

// Metric returns a node's gauge or counter, summed over its labels.
func (c *Cluster) Metric(name, metric string) float64 {
	c.t.Helper()
	metrics, err := c.Node(name).Metrics(c.t.Context(), c.HTTP)
	c.check(err)
	value, ok := metrics[metric]
	if !ok {
		c.t.Fatalf("%s has no metric %s", name, metric)
	}
	return value
}

// Disk returns what the cluster's status says of a storage node that runs.
func (c *Cluster) Disk(name string) *status.Disk {
	c.t.Helper()
	var disk *status.Disk
	Eventually(c.t, func() error {
		response, err := c.HTTP.Get(c.URL + status.Path)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		var report status.Cluster
		if err := json.NewDecoder(response.Body).Decode(&report); err != nil {
			return err
		}
		for _, node := range report.Nodes {
			if disk = node.Disk; node.Name == name && disk != nil {
				return nil
			}
		}
		return fmt.Errorf("the status has no disk of %s", name)
	})
	return disk
}

// Usage returns a node's memory by its cgroup's figures, and false if the OS gave it no cgroup.
func (c *Cluster) Usage(name string) (cgroup.Usage, bool) {
	c.t.Helper()
	group := c.Node(name).Cgroup
	if group == "" {
		return cgroup.Usage{}, false
	}
	usage, err := group.Usage()
	c.check(err)
	return usage, true
}

// RequireAlive ends the test if any node is not running, or was ever killed at its memory cap.
func (c *Cluster) RequireAlive() {
	c.t.Helper()
	for _, n := range c.State().Nodes {
		if usage, _ := c.Usage(n.Name); usage.OOMKills > 0 {
			c.t.Fatalf("%s was killed at its memory cap", n.Name)
		}
		if !cluster.Running(c.Dir, n.Name) {
			c.t.Fatalf("%s is not running", n.Name)
		}
	}
}

// Log returns all that a node has logged.
func (c *Cluster) Log(name string) string {
	c.t.Helper()
	text, err := os.ReadFile(c.Node(name).Log)
	c.check(err)
	return string(text)
}

func (c *Cluster) printLogs() {
	state, err := cluster.ReadState(c.Dir)
	if err != nil {
		return
	}
	for _, n := range state.Nodes {
		text, _ := os.ReadFile(n.Log)
		lines := strings.Split(strings.TrimSpace(string(text)), "\n")
		c.t.Logf("%s's log ends with:\n%s", n.Name, strings.Join(lines[max(0, len(lines)-5):], "\n"))
	}
}

func (c *Cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}
