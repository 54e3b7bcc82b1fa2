package transport

import (
	"fmt"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A copy of a cluster has its original's id, node names and credentials. Its map also has the original's addresses for all
// nodes that were added while the original ran, and the copy dials those unless its topology file gives other ones.
// Only Topology.Copy tells the two clusters apart, so each hello states it, and a listener refuses any but its own.
//
// A listener of version 5 makes no such check. A copy therefore accepts that version only at an address that its operator
// has given it. An original accepts it anywhere, since no address in its map comes from another cluster.

func (n *Network) copyName() string { return n.cfg.Topology.Snapshot().Copy }

// checkCopy refuses a dialler that belongs to another copy of the cluster.
// The error has no reason that says the node is running, since the node that the dialler wants is not.
func (n *Network) checkCopy(h hello) error {
	if h.Versions.Newest < version6 || h.Copy == n.copyName() {
		return nil
	}
	return fault.New(fault.Unavailable, "%s belongs to %s, but has reached the %s of %s; give that node its own address in the topology file",
		h.From, describeCopy(h.Copy), n.cfg.Self.Name, describeCopy(n.copyName()))
}

func describeCopy(name string) string {
	if name == "" {
		return "the original cluster"
	}
	return fmt.Sprintf("the copy %q", name)
}

// versionsFor returns the versions that this node offers to a peer that it dials.
func (n *Network) versionsFor(peer *topology.Node) versionRange {
	isListed := n.cfg.Topology.Snapshot().File().Node(peer.Name) != nil || n.Address(peer) != peer.Address
	if isListed || n.copyName() == "" {
		return supported
	}
	return versionRange{Oldest: version6, Newest: supported.Newest}
}

// unknownCopy is the error for a peer that is too old for the versions which versionsFor has narrowed.
func (n *Network) unknownCopy(peer *topology.Node) error {
	return fault.New(fault.Unavailable, "the release at %s cannot tell whether it belongs to %s; upgrade %s, or list it with its own "+
		"address in the topology file of %s", peer.Address, describeCopy(n.copyName()), peer.Name, n.cfg.Self.Name).Because(fault.Incompatible)
}
