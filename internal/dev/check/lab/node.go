package lab

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/record"
)

// A node is one process of the cluster. One fault at a time may stop or start it.
type node struct {
	entry
	cfg         *Config
	host, dir   string
	process     *os.Process // nil while it is meant to be down
	cgroup      string
	harmedUntil atomic.Int64 // Unix nanoseconds
}

func (n *node) url() string          { return "http://" + n.Address }
func (n *node) topologyFile() string { return filepath.Join(n.dir, "view.json") }
func (n *node) runDir() string       { return filepath.Join(n.dir, "run") }

func (n *node) sluice(args ...string) error {
	if output, err := exec.Command(n.cfg.Program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("sluice %s for %s: %w: %s", args[0], n.Name, err, output)
	}
	return nil
}

func (n *node) create() error {
	if n.Role == "storage" {
		if err := n.sluice("init", "--topology", n.topologyFile(), "--host", n.host); err != nil {
			return err
		}
	}
	if err := n.sluice("up", "--dir", n.runDir(), "--topology", n.topologyFile(), "--host", n.host); err != nil {
		return err
	}
	return n.attach()
}

func (n *node) destroy() error {
	if n.process == nil && n.cgroup == "" {
		return nil
	}
	n.inspect()
	return n.sluice("down", "--dir", n.runDir())
}

func (n *node) start() error {
	if err := n.sluice("start", "--dir", n.runDir(), n.Name); err != nil {
		return err
	}
	return n.attach()
}

// attach takes a handle on the process that has just started. On Linux, it cannot come to mean another process.
func (n *node) attach() error {
	text, err := os.ReadFile(filepath.Join(n.runDir(), "cluster.json"))
	if err != nil {
		return err
	}
	var cluster struct {
		Nodes []struct {
			Name, Cgroup string
			PID          int
		}
	}
	if err := json.Unmarshal(text, &cluster); err != nil {
		return err
	}
	for _, started := range cluster.Nodes {
		if started.Name == n.Name && started.PID > 0 {
			n.cgroup = started.Cgroup
			return n.attachTo(started.PID)
		}
	}
	return fmt.Errorf("cluster.json has no process for %s", n.Name)
}

// attachTo checks the process once it has the handle, since the node may have died and left its pid to a stranger.
func (n *node) attachTo(pid int) error {
	process, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // empty if it has ended
	if runtime.GOOS == "linux" && !bytes.Contains(command, []byte(n.runDir())) {
		return errors.Join(fmt.Errorf("%s has ended right after its start", n.Name), process.Release())
	}
	n.process = process
	return nil
}

// signal ignores a process that has died by itself, which inspect reports.
func (n *node) signal(s syscall.Signal) { _ = n.process.Signal(s) }

// stop returns when the process has ended.
func (n *node) stop(s syscall.Signal) error {
	n.inspect()
	n.signal(s)
	for began := time.Now(); n.running(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > n.cfg.Patience {
			return fmt.Errorf("%s still runs %v after the signal %q", n.Name, n.cfg.Patience, s)
		}
	}
	err := n.process.Release()
	n.process = nil
	return err
}

func (n *node) running() bool {
	// Nobody may reap an orphan in a container. It has ended once its last thread is a zombie.
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.process.Pid))
	ended := bytes.Contains(status, []byte("State:\tZ")) && bytes.Contains(status, []byte("Threads:\t1\n"))
	return !ended && n.process.Signal(syscall.Signal(0)) == nil
}

// inspect requires that a node which should run does, and that the kernel has killed nothing in its cgroup.
func (n *node) inspect() {
	if n.process == nil {
		return
	}
	var events []byte
	if n.cgroup != "" {
		n.cfg.Tally.Count("inspections of a capped node", 1)
		for _, file := range []string{"memory.oom_control", "memory.events"} { // of cgroup v1 and v2
			text, _ := os.ReadFile(filepath.Join(n.cgroup, file))
			events = append(events, text...)
		}
	}
	running, killed := n.running(), regexp.MustCompile(`(?m)^oom_kill [1-9]`).Match(events)
	n.cfg.Tally.Require(record.Budget, running && !killed, "%s at %v: running: %t, killed for memory: %t", n.Name, time.Now(), running, killed)
}
