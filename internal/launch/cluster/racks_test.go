package cluster

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestTheRootsHideNoSharedRackAndInventNone(t *testing.T) {
	for machines := 4; machines <= 9; machines++ {
		fleet := Fleet{BasePort: 9400, DataDir: "/data"}
		for i := range machines {
			fleet.Hosts = append(fleet.Hosts, strconv.Itoa(i))
		}
		for shape := range 3 * 3 * 3 * 2 {
			spec := DefaultSpec()
			spec.Shards, spec.Leaves, spec.Mids, spec.Roots = 2<<(shape%3), 2*(shape/3%3), 0, 1+shape/9%3
			fleet.NoRacks = shape >= 27 // as earlier releases dealt
			for added := -1; added < machines; added++ {
				planned, err := fleet.Plan(spec)
				if err != nil {
					t.Fatal(err)
				}
				planned.NoRacks = false
				if added >= 0 {
					root := *planned.Nodes[0]
					root.Name, root.Address = "added", fmt.Sprint(added, ":9999")
					planned.Nodes = slices.Insert(planned.Nodes, spec.Roots, &root)
				}
				if got, want := len(planned.Moves()), shardsInTwoRacks(planned); got != want {
					t.Errorf("%d shards, %d leaves and %d roots on %d machines (dealt plainly: %v), and a root added on %d: %d moves, want %d",
						spec.Shards, spec.Leaves, spec.Roots, machines, fleet.NoRacks, added, got, want)
				}
			}
		}
	}
}

func TestTheAdvisedEditsInventNoMove(t *testing.T) {
	for machines := 3; machines <= 14; machines++ {
		for shape := range 4 * 3 * 3 * 2 {
			planned := planOn(t, machines, 1<<(shape%4), 2*(shape/4%3), 1+shape/12%3, shape >= 36)
			root := *planned.Nodes[0]
			root.Name, root.Address = "added", "added:9400"
			planned.Nodes = append(planned.Nodes, &root)
			moves := planned.Moves()
			if want := shardsInTwoRacks(planned); len(moves) != want {
				t.Errorf("shape %d on %d machines, with a root at the end: %d moves, want %d", shape, machines, len(moves), want)
			}
			for choice := range 5 {
				for i, move := range moves {
					planned.Node(move.Node).Address = fmt.Sprint(move.To[choice%len(move.To)], ":", 9900+i)
				}
				if left := planned.Moves(); len(left) > 0 || shardsInTwoRacks(planned) > 0 {
					t.Errorf("shape %d on %d machines: after %v, there is still %v", shape, machines, moves, left)
				}
			}
		}
	}
}

// The result is the very file that earlier releases wrote for four machines and two roots, where the move is needed.
func TestARootAmongTheFirstNodesInventsNoMove(t *testing.T) {
	knownbug.Expect(t, "needless moves", func(t *testing.T) {
		planned := planOn(t, 3, 1, 0, 1, false)
		root := *planned.Nodes[0]
		root.Name, root.Address = "root-1", "added:9400"
		planned.Nodes = slices.Insert(planned.Nodes, 1, &root)
		if moves := planned.Moves(); len(moves) > 0 {
			t.Errorf("needless moves: %v", moves)
		}
	})
}

func planOn(t *testing.T, machines, shards, leaves, roots int, asEarlierReleases bool) *topology.Topology {
	t.Helper()
	fleet := Fleet{BasePort: 9400, DataDir: "/data", NoRacks: asEarlierReleases}
	for i := range machines {
		fleet.Hosts = append(fleet.Hosts, strconv.Itoa(i))
	}
	spec := DefaultSpec()
	spec.Shards, spec.Leaves, spec.Mids, spec.Roots = shards, leaves, 0, roots
	planned, err := fleet.Plan(spec)
	if err != nil {
		t.Fatal(err)
	}
	planned.NoRacks = false
	return planned
}

func shardsInTwoRacks(t *topology.Topology) (count int) {
	for shard := range t.Shards {
		racks := map[int]bool{}
		for _, n := range t.Replicas(shard) {
			machine, _ := strconv.Atoi(n.Host())
			racks[machine%topology.Racks] = true
		}
		if len(racks) < topology.Racks {
			count++
		}
	}
	return count
}
