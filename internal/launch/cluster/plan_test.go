package cluster

import (
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestPlanSpreadsEveryTier(t *testing.T) {
	spec := DefaultSpec()
	spec.Shards, spec.Leaves, spec.Mids, spec.Roots = 800, 400, 40, 8
	for _, machines := range []int{3, 4, 7, 9, 40} {
		fleet := Fleet{RootHosts: []string{"front0", "::1"}, BasePort: 9400, DataDir: "/data", NoRacks: machines%3 != 0}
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
			topology.Worker: fleet.Hosts,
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

func TestPlanPutsEachReplicaInItsOwnRack(t *testing.T) {
	spec := DefaultSpec()
	spec.Shards = 60
	for machines := 3; machines <= 11; machines++ {
		fleet, rackOf := Fleet{BasePort: 9400, DataDir: "/data"}, make(map[string]int)
		for i := range machines {
			fleet.Hosts = append(fleet.Hosts, "db"+strconv.Itoa(i))
			rackOf[fleet.Hosts[i]] = i % 3
		}
		top, err := fleet.Plan(spec)
		if err != nil {
			t.Fatal(err)
		}
		load := make(map[string]int)
		for shard := range top.Shards {
			used := make(map[int]bool)
			for _, n := range top.Replicas(shard) {
				used[rackOf[n.Host()]] = true
				load[n.Host()]++
			}
			if len(used) != 3 {
				t.Fatalf("%d machines: two replicas of shard %d share a rack", machines, shard)
			}
		}
		for i, host := range fleet.Hosts {
			if first := fleet.Hosts[i%3]; load[host] != load[first] {
				t.Errorf("%d machines: %s has %d replicas, and %s in its rack %d", machines, host, load[host], first, load[first])
			}
		}
	}
}

func TestARestartMayChangeWhatOnlyChangesSpeedOrRights(t *testing.T) {
	existing := DefaultSpec()
	existing.ShardBy, existing.Colocate, existing.ExportTo = "device", []string{"old"}, []string{"https://s3.example.net/lake/"}
	restart := func(args ...string) (*topology.Topology, error) {
		spec := DefaultSpec()
		flags := spec.Flags()
		if err := flags.Parse(args); err != nil {
			t.Fatal(err)
		}
		top := existing.newTopology(1)
		spec.amend(top)
		return top, Agreeing(flags)(existing)
	}
	if top, err := restart("--colocate", `a{b="c,d"}`, "--colocate", "e"); err != nil ||
		!slices.Equal(top.Colocate, []string{`a{b="c,d"}`, "e"}) || !slices.Equal(top.ExportTo, existing.ExportTo) {
		t.Errorf("got %q and %q, with %v", top.Colocate, top.ExportTo, err)
	}
	if top, err := restart("--export-to", ""); err != nil || len(top.ExportTo) > 0 || len(top.Colocate) != 1 {
		t.Errorf("got %q and %q, with %v", top.Colocate, top.ExportTo, err)
	}
	if _, err := restart("--shard-by", "site"); err == nil {
		t.Error("a restart changed the label that places series")
	}
}

func TestBadSettingsAreNamed(t *testing.T) {
	for want, spoil := range map[string]func(*Spec){
		"one label":        func(s *Spec) { s.ShardBy = "site,device" },
		"generated series": func(s *Spec) { s.ShardBy, s.Synthetic.Series = "device", 1 },
		`selector "a{"`:    func(s *Spec) { s.Colocate = []string{"a{"} },
		"number 2":         func(s *Spec) { s.ExportTo = []string{"https://s3.example.net/a/", "s3://lake"} },
		"no user":          func(s *Spec) { s.ExportTo = []string{"https://me:secret@s3.example.net/"} },
	} {
		spec := DefaultSpec()
		spoil(&spec)
		if err := spec.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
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
			ShardBy:   "device", Colocate: []string{"power"}, ExportTo: []string{"https://s3.example.net/"},
		}
		if got := SpecOf(want.newTopology(1)); !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}
