package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/launch/ports"
	"kestrelgrid.example/sluice/internal/link/auth"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/heal"
)

// spareShare is the part of a fleet's replicas for which it gets spares, at least.
const spareShare = 50

// DefaultSpares returns how many spares can replace any one machine of the fleet, or 0 if it has too few machines.
// They can do so within its rack, or the shards would then not outlast another rack's loss. A rack of two machines is
// excepted, since that would take a spare for each replica.
func (f Fleet) DefaultSpares(spec Spec) int {
	replicas := spec.Shards * topology.Replicas
	if len(f.Hosts) <= topology.Replicas {
		return 0
	}
	keepsRacks := len(f.Hosts) >= 3*racks
	for spec.Spares = (replicas + spareShare - 1) / spareShare; spec.Spares <= 2*replicas+len(f.Hosts); spec.Spares += 1 + spec.Spares/20 {
		t, err := f.Plan(spec)
		if err != nil {
			return 0 // the caller's own plan fails too
		}
		spares := t.Spares()
		isAtRisk := func(host string) bool {
			lost := slices.DeleteFunc(t.StorageOn(host), (*topology.Node).IsSpare)
			if len(lost) == 0 {
				return false
			}
			left := slices.DeleteFunc(slices.Clone(spares), func(n *topology.Node) bool {
				return n.Host() == host || keepsRacks && n.Rack != lost[0].Rack
			})
			return heal.Irreplaceable(t, lost, left) != nil
		}
		if !slices.ContainsFunc(f.Hosts, isAtRisk) {
			return spec.Spares
		}
	}
	return 0
}

// AddSpares starts more spares in a running cluster on loopback, and returns a state with only those, once they listen.
// Each tells the map of itself.
func AddSpares(ctx context.Context, opts Options, count int) (*State, error) {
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
		return nil, errors.New("this folder runs one machine of a larger cluster; give that spares with `sluice machine add`")
	case !f.hasRunningNode():
		return nil, fmt.Errorf("the cluster in %s is not running; start it first, with `sluice up`", f.path)
	}
	var guard ports.Guard // until the nodes listen
	defer guard.Release()
	spares, err := l.planSpares(count, &guard)
	if err != nil {
		return nil, err
	}
	first := len(l.state.Nodes)
	for _, spare := range spares {
		l.state.Nodes = append(l.state.Nodes, f.describe(spare, l.state))
	}
	if err := l.launch(ctx, l.state.nodePointers()[first:]); err != nil {
		return nil, err
	}
	added := *l.state
	added.Nodes = added.Nodes[first:]
	return &added, f.awaitListening(ctx, l.state, added.Nodes)
}

// planSpares adds spares to the folder's topology, and gives them certificates if the cluster has those.
func (l *launcher) planSpares(count int, guard *ports.Guard) (spares []*topology.Node, err error) {
	var names []string
	for range count {
		spare := l.topology.NextSpare(names)
		spare.Memory, spare.DataDir = l.topology.Replicas(0)[0].Memory, l.folder.file(spare.Name)
		spares, names = append(spares, spare), append(names, spare.Name)
	}
	if err := assignAddresses(spares, guard); err != nil {
		return nil, err
	}
	if l.topology, err = l.topology.WithNodes(slices.Concat(l.topology.Nodes, spares)); err != nil {
		return nil, err
	}
	if l.state.Credentials != "" {
		if err := auth.IssueNodes(l.state.Credentials, l.topology, spares); err != nil {
			return nil, err
		}
	}
	return spares, l.topology.Save(l.folder.file(TopologyFile))
}
