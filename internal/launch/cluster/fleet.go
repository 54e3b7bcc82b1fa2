package cluster

import (
	"errors"
	"fmt"
	"math"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// racks is the number from which a fleet's machines are listed in turn.
const racks = topology.Replicas

// A Fleet is a set of machines to spread a cluster over.
type Fleet struct {
	Hosts []string
	// RootHosts, if there are any, run the roots and nothing else. With sites, they too take turns among those.
	RootHosts []string
	// BasePort is the first port on each machine; its nodes count up from there.
	BasePort int
	// DataDir holds a folder for each storage node, on every machine.
	DataDir string
	// NoRacks says that the machines fail independently. Otherwise Hosts takes turns among three racks.
	NoRacks bool
}

// Plan returns the topology of a new cluster on the fleet.
//
// It deals the nodes out to the machines in turn, and storage nodes to the racks in turn. So every tier
// is spread evenly, and a shard's replicas, which are neighbours in the list, land in different racks.
// With sites, the query servers take turns among those too. Every machine but the RootHosts gets its workers.
func (f Fleet) Plan(spec Spec) (*topology.Topology, error) {
	if err := errors.Join(spec.Validate(), f.validate(spec.Sites)); err != nil {
		return nil, err
	}
	t := spec.newTopology(len(f.Hosts))
	t.NoRacks = f.NoRacks
	rackOf := f.racksByHost(spec.Sites)
	dealt, roots, workers := 0, 0, 0
	placed := make(map[string]int)
	for _, n := range t.Nodes {
		var host string
		switch {
		case n.Role == topology.Worker:
			host = f.Hosts[workers%len(f.Hosts)]
			workers++
		case n.Role == topology.Root && len(f.RootHosts) > 0:
			host = f.RootHosts[roots%len(f.RootHosts)]
			roots++
		default:
			host = f.deal(dealt, len(spec.Sites) > 0 || n.Role == topology.Storage && !f.NoRacks)
			dealt++
		}
		port := f.BasePort + placed[host]
		if port > math.MaxUint16 {
			return nil, fmt.Errorf("the ports from %d up are too few for the nodes on %s", f.BasePort, host)
		}
		placed[host]++
		n.Address, n.Rack = net.JoinHostPort(host, strconv.Itoa(port)), rackOf[host]
		if n.Role == topology.Storage {
			n.DataDir = filepath.Join(f.DataDir, n.Name)
		}
	}
	return t, t.Validate()
}

func (f Fleet) racksByHost(sites topology.Sites) map[string]string {
	rackOf, names := make(map[string]string), rackNames(sites)
	inTurn := func(hosts []string) {
		for i, host := range hosts {
			rackOf[host] = names[i%racks]
		}
	}
	if !f.NoRacks {
		inTurn(f.Hosts)
	}
	if len(sites) > 0 {
		inTurn(f.RootHosts)
	}
	return rackOf
}

// deal returns the machine that gets the node of the given turn.
func (f Fleet) deal(turn int, byRack bool) string {
	if !byRack {
		return f.Hosts[turn%len(f.Hosts)]
	}
	rack := turn % racks
	machines := (len(f.Hosts) - rack + racks - 1) / racks
	return f.Hosts[rack+racks*(turn/racks%machines)]
}

// HasUnequalRacks reports whether some machines get more storage nodes than others, since their rack has fewer.
func (f Fleet) HasUnequalRacks() bool { return !f.NoRacks && len(f.Hosts)%racks != 0 }

// HasLoneMachine reports whether some rack has only one machine.
func (f Fleet) HasLoneMachine() bool { return len(f.Hosts) < 2*racks }

func (f Fleet) validate(sites topology.Sites) error {
	switch {
	case len(sites) > 0 && f.NoRacks:
		return errors.New("--sites names racks, so it cannot go with --no-racks")
	case len(f.RootHosts) > 0 && len(f.RootHosts) < len(sites):
		return fmt.Errorf("each site needs a root, so --root-hosts must name %d machines or more, by turns from the sites", len(sites))
	case len(f.Hosts) < topology.Replicas:
		return fmt.Errorf("keeping a shard's replicas apart takes %d machines, and %d are given", topology.Replicas,
			len(f.Hosts))
	case f.BasePort < 1:
		return errors.New("the base port must be 1 or more")
	case !filepath.IsAbs(f.DataDir):
		return fmt.Errorf("the data folder %q must be an absolute path", f.DataDir)
	}
	seen := make(map[string]bool)
	for _, host := range slices.Concat(f.Hosts, f.RootHosts) {
		if _, _, err := net.SplitHostPort(host); err == nil || host == "" {
			return fmt.Errorf("machine %q must be a host name or an IP address, without a port", host)
		}
		if seen[host] {
			return fmt.Errorf("machine %s is listed twice", host)
		}
		seen[host] = true
	}
	return nil
}
