package cluster

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/heal"
)

// planWithFlags does what `sluice topology` does, on machines named 0, 1, 2 and so on.
func planWithFlags(t *testing.T, fleet Fleet, machines int, flags string) (*topology.Topology, error) {
	t.Helper()
	spec := DefaultSpec()
	given := spec.Flags()
	if err := given.Parse(strings.Fields(flags)); err != nil {
		t.Fatal(err)
	}
	fleet.BasePort, fleet.DataDir = 9400, "/data"
	for i := range machines {
		fleet.Hosts = append(fleet.Hosts, strconv.Itoa(i))
	}
	spec.FitDefaultsToSites(given)
	spec.Spares = fleet.DefaultSpares(spec)
	return fleet.Plan(spec)
}

func TestEachSiteGetsEveryTierAndSparesForItsMachines(t *testing.T) {
	for machines := 3; machines <= 13; machines++ {
		planned, err := planWithFlags(t, Fleet{}, machines, "--sites west,east,north --shards 10")
		if err != nil {
			t.Fatal(err)
		}
		for tier := 1; tier <= planned.Height(); tier++ {
			if lacking := planned.Sites.Without(planned.Tier(tier)); len(lacking) > 0 {
				t.Errorf("%d machines: tier %d has no server in %q", machines, tier, lacking)
			}
		}
		for machine := range machines {
			nodes := planned.StorageOn(strconv.Itoa(machine))
			if nodes[0].Rack != planned.Sites[machine%3] {
				t.Errorf("machine %d of %d is in %q", machine, machines, nodes[0].Rack)
			}
			isOnMachine := func(n *topology.Node) bool { return n.Host() == strconv.Itoa(machine) }
			spares := slices.DeleteFunc(topology.InSite(nodes[0].Rack, planned.Spares()), isOnMachine)
			isAlone := machine < 3 && machine+3 >= machines
			if stuck := heal.Irreplaceable(planned, slices.DeleteFunc(nodes, (*topology.Node).IsSpare), spares); (stuck != nil) != isAlone {
				t.Errorf("machine %d of %d: its site has %d other spares, and none for %+v", machine, machines, len(spares), stuck)
			}
		}
	}
}

func TestASingleShardGetsASpareInEachSite(t *testing.T) {
	for machines := 6; machines <= 12; machines++ {
		planned, err := planWithFlags(t, Fleet{}, machines, "--sites west,east,north --shards 1")
		if err != nil {
			t.Fatal(err)
		}
		for _, replica := range planned.Replicas(0) {
			if heal.Irreplaceable(planned, []*topology.Node{replica}, slices.DeleteFunc(planned.Spares(), func(n *topology.Node) bool {
				return n.Host() == replica.Host()
			})) != nil {
				t.Errorf("%d machines: site %s has no spare on another machine", machines, replica.Rack)
			}
		}
	}
}

func TestTheOrderOfNumberedSitesRenamesNoRack(t *testing.T) {
	planned, err := planWithFlags(t, Fleet{RootHosts: []string{"front0", "front1", "front2"}}, 9, "--sites 3,1,2")
	if err != nil {
		t.Fatal(err)
	}
	if first, front := planned.NodesOn("0")[0], planned.NodesOn("front1")[0]; first.Rack != "1" || front.Rack != "2" || planned.Sites[0] != "3" {
		t.Errorf("the first machine is in %q, the second for roots in %q, and the sites are %q", first.Rack, front.Rack, planned.Sites)
	}
}

func TestPlansThatSitesForbid(t *testing.T) {
	for _, c := range []struct {
		fleet          Fleet
		flags, refusal string
	}{
		{Fleet{}, "--sites a,b", "needs 3"},
		{Fleet{}, "--sites a,b,c --roots 2", "--roots must be 3 or more"},
		{Fleet{NoRacks: true}, "--sites a,b,c", "cannot go with --no-racks"},
		{Fleet{RootHosts: []string{"front0", "front1"}}, "--sites a,b,c", "--root-hosts must name 3 machines"},
	} {
		if _, err := planWithFlags(t, c.fleet, 9, c.flags); err == nil || !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestNodesOnOneMachineTakeTurnsAmongTheSites(t *testing.T) {
	sites := topology.Sites{"a", "b", "c"}
	cluster := topology.New(topology.Shape{Shards: 2, Spares: 1, Tiers: []int{2, 3}})
	dealToSites(sites, nil, cluster.Nodes)
	added, err := cluster.NextNodes(topology.Counts{Leaves: 1, Storage: 2}, nil)
	if err != nil {
		t.Fatal(err)
	}
	dealToSites(sites, cluster.Nodes, added)
	var got strings.Builder
	for _, n := range slices.Concat(cluster.Nodes, added) {
		got.WriteString(n.Rack)
	}
	if roots, leaves, storage, later := "abc", "ab", "abcabca", "cbc"; got.String() != roots+leaves+storage+later {
		t.Errorf("the nodes are in %s", got.String())
	}
}
