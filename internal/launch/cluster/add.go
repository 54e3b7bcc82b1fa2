package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/launch/ports"
	"kestrelgrid.example/sluice/internal/link/auth"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// AddNodes starts more nodes in a running cluster on loopback, and returns a state with only those, once they listen.
// Each spare tells the map of itself, and the caller tells it of the query servers.
func AddNodes(ctx context.Context, opts Options, counts topology.Counts) (*State, error) {
	f, err := openFolder(ctx, opts.Dir)
	if err != nil {
		return nil, err
	}
	defer f.close()
	l := &launcher{folder: f, program: opts.Program, warn: opts.Warn}
	if l.topology, err = topology.Load(f.file(TopologyFile)); err != nil {
		return nil, err
	}
	switch l.state, err = ReadState(f.path); {
	case err != nil:
		return nil, err
	case l.state.Host != "":
		return nil, errors.New("this folder runs one machine of a larger cluster; give that nodes with `sluice machine add`")
	case !f.hasRunningNode():
		return nil, fmt.Errorf("the cluster in %s is not running; start it first, with `sluice up`", f.path)
	}
	var guard ports.Guard // until the nodes listen
	defer guard.Release()
	nodes, err := l.planNodes(counts, &guard)
	if err != nil {
		return nil, err
	}
	first := len(l.state.Nodes)
	for _, n := range nodes {
		l.state.Nodes = append(l.state.Nodes, f.describe(n, l.state))
	}
	if err := l.launch(ctx, l.state.nodePointers()[first:]); err != nil {
		return nil, err
	}
	added := *l.state
	added.Nodes = added.Nodes[first:]
	return &added, f.awaitListening(ctx, l.state, added.Nodes)
}

// planNodes adds nodes to the folder's topology, and gives them certificates if the cluster has those.
func (l *launcher) planNodes(counts topology.Counts, guard *ports.Guard) ([]*topology.Node, error) {
	nodes, err := l.topology.NextNodes(counts, nil)
	if err != nil {
		return nil, err
	}
	dealToSites(l.topology.Sites, l.topology.Nodes, nodes)
	for _, n := range nodes {
		if n.Role == topology.Storage {
			n.DataDir = l.folder.file(n.Name)
		}
	}
	if err := assignAddresses(nodes, guard); err != nil {
		return nil, err
	}
	if l.topology, err = l.topology.WithNodes(slices.Concat(l.topology.Nodes, nodes)); err != nil {
		return nil, err
	}
	if l.state.Credentials != "" {
		if err := auth.IssueNodes(l.state.Credentials, l.topology, nodes); err != nil {
			return nil, err
		}
	}
	return nodes, l.topology.Save(l.folder.file(TopologyFile))
}
