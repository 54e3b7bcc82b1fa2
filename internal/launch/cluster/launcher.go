package cluster

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"syscall"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// A launcher starts nodes of the cluster in a folder.
type launcher struct {
	folder   *folder
	topology *topology.Topology
	state    *State
	program  string
	warn     func(error)
}

// Start starts one stopped or newly added node, and returns once it listens. It never formats a disk.
func Start(ctx context.Context, dir, program, name string, warn func(error)) (Node, error) {
	f, err := openFolder(ctx, dir)
	if err != nil {
		return Node{}, err
	}
	defer f.close()
	l := &launcher{folder: f, program: program, warn: warn}
	if l.topology, err = topology.Load(f.file(TopologyFile)); err != nil {
		return Node{}, err
	}
	if l.state, err = ReadState(f.path); err != nil {
		return Node{}, err
	}
	if l.topology, err = f.followSource(l.topology, l.state, warn); err != nil {
		return Node{}, err
	}
	if err := f.followFolder(l.topology, l.state); err != nil {
		return Node{}, err
	}
	if !f.hasRunningNode() { // otherwise `up` has accepted the disks
		if err := f.requireOwnDisks(l.topology); err != nil {
			return Node{}, err
		}
	}
	planned := l.topology.Node(name)
	if planned == nil || !l.state.isLocal(planned) {
		return Node{}, fmt.Errorf("the cluster in %s has no node %q; %s lists them", f.path, name, stateFile)
	}
	if pid, err := f.pidFile(name).awaitExit(ctx, exitGrace); err != nil {
		return Node{}, err
	} else if pid != 0 {
		return Node{}, fmt.Errorf("%s is already running, with pid %d", name, pid)
	}
	node := l.refresh(ctx, planned)
	if err := l.launch(ctx, []*Node{node}); err != nil {
		return Node{}, err
	}
	f.close() // other nodes may start while this one does
	return *node, f.awaitListening(ctx, l.state, []Node{*node})
}

// refresh returns a stopped node's entry, brought up to date with the topology, in which it may be new.
func (l *launcher) refresh(ctx context.Context, planned *topology.Node) *Node {
	fresh := l.folder.describe(planned, l.state)
	l.state.URL = l.state.urlOf(l.topology.Tier(l.topology.Height())[0])
	node := l.state.Node(planned.Name)
	if node == nil {
		l.state.Nodes = append(l.state.Nodes, fresh)
		return l.state.Node(planned.Name)
	}
	// The old cgroup keeps its counters, so it is used again where that is possible.
	if node.Memory == planned.Memory && canJoin(ctx, node.Cgroup) {
		fresh.Cgroup, fresh.Memory = node.Cgroup, node.Memory
	} else if l.folder.owns(*node) {
		_ = node.Cgroup.Remove() // if it stays, `sluice down` removes it
	}
	*node = fresh
	return node
}

// launch starts a process for each node, and records them in cluster.json.
func (l *launcher) launch(ctx context.Context, nodes []*Node) error {
	if err := l.folder.recordCredentials(l.state.Credentials); err != nil {
		return err
	}
	// All ports come first: a process that is being forked holds a copy of any probe.
	if err := forEach(ctx, nodes, l.requireFreePort); err != nil {
		return err
	}
	if err := l.createCgroups(ctx, nodes); err != nil {
		l.warn(fmt.Errorf("running without memory caps: %w", err))
	}
	if err := forEach(ctx, nodes, l.startProcess); err != nil {
		return err
	}
	return l.state.save(l.folder.path)
}

func (l *launcher) requireFreePort(ctx context.Context, node *Node) error {
	ctx, cancel := context.WithTimeout(ctx, exitGrace)
	defer cancel()
	if err := awaitFree(ctx, node.address()); errors.Is(err, syscall.EADDRINUSE) {
		return fmt.Errorf("%s cannot start: its address %s is already in use by another program", node.Name,
			node.address())
	} else if err != nil {
		return fmt.Errorf("%s cannot start on this machine: %w", node.Name, err)
	}
	return nil
}

func (l *launcher) startProcess(_ context.Context, node *Node) error {
	command := "query"
	if node.Role == topology.Storage {
		command = "storage"
	}
	argv := []string{l.program, command, "--topology", l.folder.file(TopologyFile), "--name", node.Name}
	if l.state.Credentials != "" {
		argv = append(argv, "--credentials", l.state.Credentials)
	}
	pid, err := launch{
		argv:       append(argv, l.state.NodeFlags...),
		schedule:   scheduleFor(node.Role, len(l.state.Nodes), runtime.NumCPU()),
		cgroup:     node.Cgroup,
		pidFile:    l.folder.pidFile(node.Name),
		log:        node.Log,
		ownSession: node.Role == topology.Worker,
	}.start()
	if err != nil {
		return fmt.Errorf("starting %s: %w", node.Name, err)
	}
	node.PID = pid
	return nil
}
