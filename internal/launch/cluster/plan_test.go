package cluster

import (
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestPlanSpreadsEveryTier(t *testing.T) {
	spec := DefaultSpec()
	spec.Shards, spec.Leaves, spec.Mids, spec.Roots = 800, 400, 40, 8
	for _, machines := range []int{3, 4, 7, 40} {
		fleet := Fleet{RootHosts: []string{"front0", "::1"}, BasePort: 9400, DataDir: "/data"}
		for i := range machines {
			fleet.Hosts = append(fleet.Hosts, "db"+strconv.Itoa(i))
		}
		top, err := fleet.Plan(spec)
		if err != nil {
			t.Fatal(err)
		}
		for shard := range top.Shards {
			if r := top.Replicas(shard); r[0].Host() == r[1].Host() || r[1].Host() == r[2].Host() || r[0].Host() == r[2].Host() {
				t.Fatalf("%d machines: two replicas of shard %d share one", machines, shard)
			}
		}
		for role, hosts := range map[topology.Role][]string{
			topology.Root: fleet.RootHosts, topology.Mid: fleet.Hosts, topology.Leaf: fleet.Hosts, topology.Storage: fleet.Hosts,
		} {
			load := make(map[string]int)
			for _, n := range top.Nodes {
				if n.Role == role {
					load[n.Host()]++
				}
			}
			counts := slices.Collect(maps.Values(load))
			if !slices.Equal(slices.Sorted(maps.Keys(load)), slices.Sorted(slices.Values(hosts))) || slices.Max(counts)-slices.Min(counts) > 1 {
				t.Errorf("%d machines: the role %s is spread as %v", machines, role, load)
			}
		}
	}
}

func TestPlanRefusals(t *testing.T) {
	three := []string{"a", "b", "c"}
	for want, fleet := range map[string]Fleet{
		"takes 3 machines": {Hosts: three[:2], BasePort: 1, DataDir: "/d"},
		"listed twice":     {Hosts: three, RootHosts: three[:1], BasePort: 1, DataDir: "/d"},
		"without a port":   {Hosts: []string{"a", "b", "c:80"}, BasePort: 1, DataDir: "/d"},
		"too few":          {Hosts: three, BasePort: 65534, DataDir: "/d"},
		"absolute":         {Hosts: three, BasePort: 1, DataDir: "d"},
	} {
		if _, err := fleet.Plan(DefaultSpec()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestSpecSurvivesItsTopology(t *testing.T) {
	for _, tiers := range [][4]int{{0, 0, 0, 1}, {3, 0, 0, 2}, {4, 2, 0, 1}, {8, 4, 2, 1}} {
		want := Spec{
			Shards: 5, Leaves: tiers[0], Mids: tiers[1], UpperMids: tiers[2], Roots: tiers[3],
			Memory: 100_000_000, StorageMemory: 96 << 20, Retention: 36 * time.Hour,
			Synthetic: topology.Synthetic{Series: 9, Seed: 3, Noise: true},
		}
		if got := SpecOf(want.newTopology()); got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}

func TestClaimsNeitherOverlapNorUseEphemeralPorts(t *testing.T) {
	claims := make([]*portClaim, 20)
	var wg sync.WaitGroup
	for i := range claims {
		wg.Go(func() {
			var err error
			if claims[i], err = claimPorts(70); err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	low, high := ephemeralPorts()
	seen := make(map[int]bool)
	for _, claim := range claims {
		if claim == nil {
			continue
		}
		claim.release()
		for _, address := range claim.addresses {
			_, text, _ := net.SplitHostPort(address)
			port, _ := strconv.Atoi(text)
			if seen[port] || port >= low && port <= high {
				t.Errorf("port %d is given twice, or is ephemeral", port)
			}
			seen[port] = true
		}
	}
	if len(seen) != 20*70 {
		t.Errorf("got %d ports, want %d", len(seen), 20*70)
	}
}

func TestOneLiveNodeHoldsItsBlock(t *testing.T) {
	claim, err := claimPorts(5)
	if err != nil {
		t.Fatal(err)
	}
	node, err := net.Listen("tcp", claim.addresses[4])
	claim.release()
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	if guard := guardBlock(node.Addr().(*net.TCPAddr).Port - 5); guard != nil {
		guard.Close()
		t.Error("another cluster could take the ports of this one's stopped nodes")
	}
}

func TestAFlagWithoutEffectContradictsNoCluster(t *testing.T) {
	spec := DefaultSpec()
	flags := spec.Flags()
	if err := flags.Parse([]string{"--hold-repair"}); err != nil {
		t.Fatal(err)
	}
	if err := Agreeing(flags)(DefaultSpec()); err != nil {
		t.Error(err)
	}
}
