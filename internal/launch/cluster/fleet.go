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

// racks is the number from which a fleet's machines are listed in turn. They are named 1, 2 and 3.
const racks = topology.Replicas

// A Fleet is a set of machines to spread a cluster over.
type Fleet struct {
	Hosts []string
	// RootHosts, if there are any, run the roots and nothing else.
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
func (f Fleet) Plan(spec Spec) (*topology.Topology, error) {
	if err := errors.Join(spec.Validate(), f.validate()); err != nil {
		return nil, err
	}
	t := spec.newTopology()
	t.NoRacks = f.NoRacks
	rackOf := make(map[string]string)
	for i, host := range f.Hosts {
		if !f.NoRacks {
			rackOf[host] = strconv.Itoa(1 + i%racks)
		}
	}
	dealt, roots := 0, 0
	placed := make(map[string]int)
	for _, n := range t.Nodes {
		var host string
		if n.Role == topology.Root && len(f.RootHosts) > 0 {
			host = f.RootHosts[roots%len(f.RootHosts)]
			roots++
		} else {
			host = f.deal(n.Role, dealt)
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

// deal returns the machine that gets the node of the given turn.
func (f Fleet) deal(role topology.Role, turn int) string {
	if role != topology.Storage || f.NoRacks {
		return f.Hosts[turn%len(f.Hosts)]
	}
	rack := turn % racks
	machines := (len(f.Hosts) - rack + racks - 1) / racks
	return f.Hosts[rack+racks*(turn/racks%machines)]
}

// HasUnequalRacks reports whether some machines get more storage nodes than others, since their rack has fewer.
func (f Fleet) HasUnequalRacks() bool { return !f.NoRacks && len(f.Hosts)%racks != 0 }

func (f Fleet) validate() error {
	switch {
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
