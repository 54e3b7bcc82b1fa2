package node

import "kestrelgrid.example/sluice/internal/model/topology"

// locate returns a peer's address, after taking over a new one that the topology file has for it.
//
// A replica counts only the process at the address that it knows, and a peer that has moved cannot start until both
// others count it. The peer's own word would not do, since a replaced machine that boots would name its old address.
func (n *node) locate(peer *topology.Node) string {
	known := n.network.Address(peer)
	current, err := topology.Load(n.TopologyFile)
	if err != nil {
		n.Log.Debug("the topology file cannot be read again", "error", err)
		return known
	}
	self, listed := current.Node(n.Self.Name), current.Node(peer.Name)
	describesThisProcess := current.Cluster == n.Topology.Cluster && self != nil && self.Address == n.Self.Address
	if !describesThisProcess || listed == nil || listed.Address == known {
		return known
	}
	n.Log.Info("a peer has a new address in the topology file", "peer", peer.Name, "address", listed.Address)
	n.network.Move(peer, listed.Address)
	return listed.Address
}
