package cluster

import (
	"slices"
	"strconv"
	"testing"
)

func TestARootAmongTheFirstNodesInventsNoMove(t *testing.T) {
	for machines := 3; machines <= 9; machines++ {
		fleet, spec := Fleet{BasePort: 9400, DataDir: "/data"}, DefaultSpec()
		for i := range machines {
			fleet.Hosts = append(fleet.Hosts, strconv.Itoa(i))
		}
		spec.Shards, spec.Leaves, spec.Mids = machines-2, 0, 0
		planned, err := fleet.Plan(spec)
		if err != nil {
			t.Fatal(err)
		}
		for _, n := range planned.Nodes {
			if machine, _ := strconv.Atoi(n.Host()); n.Rack != strconv.Itoa(1+machine%3) {
				t.Errorf("machine %d of %d is in rack %q", machine, machines, n.Rack)
			}
		}
		root := *planned.Nodes[0]
		root.Name, root.Address, root.Rack = "root-1", "added:9400", ""
		planned.Nodes = slices.Insert(planned.Nodes, 1, &root)
		if moves, unknown := planned.Moves(), planned.HostsOfUnknownRack(); len(moves) > 0 || len(unknown) > 0 {
			t.Errorf("%d machines: needless moves: %v; of unknown rack: %v", machines, moves, unknown)
		}
	}
}
