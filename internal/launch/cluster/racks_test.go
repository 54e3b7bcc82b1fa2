package cluster

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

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
