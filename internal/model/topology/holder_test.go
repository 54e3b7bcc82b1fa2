package topology

import (
	"fmt"
	"slices"
	"testing"
)

func TestASnapshotOutlastsAChangeOfSeats(t *testing.T) {
	first := New(Shape{Shards: 2, Tiers: []int{1}})
	for i, n := range first.Nodes {
		if n.Address, n.Memory = fmt.Sprint("host:", 1+i), MinMemory; n.Role == Storage {
			n.DataDir = "/" + n.Name
		}
	}
	holder, nodes := Hold(first), slices.Clone(first.Nodes)
	for i, n := range nodes {
		nodes[i] = new(*n)
	}
	nodes[len(nodes)-1].Name = "newcomer"
	next, err := first.WithNodes(nodes)
	if err != nil {
		t.Fatal(err)
	}
	if err := holder.Replace(next); err != nil {
		t.Fatal(err)
	}

	before, after := first.Replicas(1), holder.Snapshot().Replicas(1)
	if before[2].Name != "storage-1-c" || after[2].Name != "newcomer" || before[2].Is(after[2]) || !before[0].Is(after[0]) {
		t.Errorf("the seats were %v and %v, and are %v and %v", before[0], before[2], after[0], after[2])
	}
	if _, err := first.WithNodes(nodes[:len(nodes)-1]); err == nil {
		t.Error("a seat was left empty")
	}
	if err := holder.Replace(New(Shape{Shards: 2, Tiers: []int{1}})); err == nil || holder.Snapshot() != next {
		t.Errorf("another cluster's topology was taken: %v", err)
	}
}
