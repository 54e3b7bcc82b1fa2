package transport

import (
	"maps"
	"slices"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// A root may be added while the cluster runs, and is then missing from the topology that the others started with.
// So it describes itself on every link that it dials.

// introduction returns what this node says of itself in a hello.
func (n *Network) introduction() *topology.Node {
	if n.cfg.Self.Role != topology.Root {
		return nil
	}
	return n.cfg.Self
}

// LinkedRoots returns the roots that have a link to this node, once for each link.
func (n *Network) LinkedRoots() []*topology.Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Collect(maps.Values(n.roots))
}
