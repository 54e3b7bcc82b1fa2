package heal

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// While a large cluster grows, the scheduler watches thousands of nodes, and its layout of half a megabyte changes with each split.
const (
	// maxIdleCalls is how many idle nodes it calls in one tick. It cannot keep a link to each, and every handshake
	// takes time from the shard of its own node.
	maxIdleCalls = 128
	// If it calls more than fewNodes, each gets only the layouts that concern it.
	fewNodes = 64
)

// concerns sums up what a storage node acts on: its seat, and the nodes of its shard, of that one's next child
// and of its parent until it has begun, and whether it is the shard's turn to be split.
func concerns(t *topology.Topology, name string) uint64 {
	self := t.Node(name)
	if self == nil || self.Role != topology.Storage || self.IsSpare() {
		return 0
	}
	p := t.Placement()
	holder := p.Residue(p.ShardOfHash(uint64(self.Shard)))
	_, child := holder.Halves()
	sum := xxhash.Sum64(fmt.Append(nil, holder, p.NextParent() == holder.Remainder, t.Layout().Learners[holder.Remainder]))
	for _, n := range t.Nodes {
		if n.Role == topology.Storage && (n.Shard == holder.Remainder || n.Shard == child.Remainder) {
			sum += xxhash.Sum64(fmt.Append(nil, n.Name, n.Seat())) // topology files may differ in their order
		}
	}
	return sum
}

// resting returns the sightings that stand for another tick: those of the idle nodes whose turn it is not.
func resting(t *topology.Topology, watched []*topology.Node, last map[string]Sighting, tick int) map[string]Sighting {
	idle := slices.DeleteFunc(slices.Clone(watched), func(n *topology.Node) bool { return !isIdle(t, n, last[n.Name]) })
	stand, turns := map[string]Sighting{}, (len(idle)+maxIdleCalls-1)/maxIdleCalls
	for i, n := range idle {
		if i%turns != tick%turns {
			stand[n.Name] = last[n.Name]
		}
	}
	return stand
}

// isIdle reports whether a watched node works, and has no part in any move. It is an empty spare, or a fenced replica
// that is catching up by itself, as all of a site's do when that returns.
func isIdle(t *topology.Topology, n *topology.Node, last Sighting) bool {
	switch {
	case last.Holds == nil || *last.Holds != n.Seat():
		return false
	case n.IsSpare():
		return true
	default:
		return n.Shard < t.Shards && t.Learner(n.Shard) == nil && t.Heirs(t.NextChild(n.Shard)) == nil
	}
}
