package topology

import (
	"crypto/rand"
	"fmt"
)

// A Shape is the size of a cluster.
type Shape struct {
	Shards int
	Spares int
	// Tiers counts the query servers of each tier, from the leaves up to the roots.
	Tiers   []int
	Workers int
}

// New returns a topology of the given shape, with a new id and the usual names.
// The caller fills in addresses, budgets and folders.
func New(shape Shape) *Topology {
	t := &Topology{Cluster: rand.Text(), Shards: shape.Shards}
	for tier := len(shape.Tiers); tier >= 1; tier-- {
		role := roleAt(tier, len(shape.Tiers))
		prefix := string(role)
		if role == Mid && tier > 2 {
			prefix = fmt.Sprintf("mid%d", tier)
		}
		for i := range shape.Tiers[tier-1] {
			t.Nodes = append(t.Nodes, &Node{Name: fmt.Sprintf("%s-%d", prefix, i), Role: role, Tier: tier})
		}
	}
	for shard := range shape.Shards {
		for replica := range Replicas {
			name := fmt.Sprintf("storage-%d-%c", shard, 'a'+replica)
			t.Nodes = append(t.Nodes, &Node{Name: name, Role: Storage, Shard: shard, Replica: replica})
		}
	}
	for i := range shape.Spares {
		t.Nodes = append(t.Nodes, NewSpare(i))
	}
	for i := range shape.Workers {
		t.Nodes = append(t.Nodes, NewWorker(i))
	}
	t.index()
	return t
}

// NewSpare returns a spare with the usual name for its number.
func NewSpare(number int) *Node {
	return &Node{Name: fmt.Sprintf("spare-%d", number), Role: Storage, Shard: NoShard}
}
