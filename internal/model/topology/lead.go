package topology

import "slices"

// LeadRank returns the place of a node's site in the order in which the sites should lead, from 1 for the first.
// A node that is in no site, or is nil, comes after all sites. Without sites, every node has the rank 0.
//
// The order that the map has recorded counts before that of the file. Otherwise nodes whose files differ, as they do
// during a rolling restart, would hand the lead back and forth.
func (t *Topology) LeadRank(n *Node) int {
	if len(t.Sites) == 0 {
		return 0
	}
	order := t.layout.Sites
	if len(order) == 0 {
		order = t.Sites
	}
	if n == nil || !slices.Contains(order, n.Rack) {
		return len(order) + 1
	}
	return slices.Index(order, n.Rack) + 1
}

// UsualLeader returns the seat that most likely leads a shard while all is well. With sites, that is the replica in the
// first site.
func (t *Topology) UsualLeader(shard int) int {
	replicas, best := t.Replicas(shard), FirstChoice(shard)
	for seat, n := range replicas {
		if t.LeadRank(n) < t.LeadRank(replicas[best]) {
			best = seat
		}
	}
	return best
}
