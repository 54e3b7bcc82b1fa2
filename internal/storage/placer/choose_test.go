package placer

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// A fleet deals its storage nodes out to the machines in turn, and those to the racks, if it has any.
type fleet struct {
	shards, machines, racks int
	// rootIsApart gives the root a machine of its own. Otherwise it shares the first.
	rootIsApart bool
}

func (f fleet) topology() *topology.Topology {
	t := topology.New(topology.Shape{Shards: f.shards, Tiers: []int{1, 1}})
	for _, n := range t.Nodes {
		machine := (n.Shard*topology.Replicas + n.Replica) % f.machines
		if n.Role == topology.Root && f.rootIsApart {
			machine = f.machines
		}
		if n.Address = fmt.Sprintf("machine-%d.example:9000", machine); f.racks > 0 {
			n.Rack = fmt.Sprint(machine % f.racks)
		}
	}
	return t
}

func without(away ...string) func(string) bool {
	return func(name string) bool { return !slices.Contains(away, name) }
}

func short(names []string) string {
	return strings.ReplaceAll(strings.Join(names, " "), "storage-", "")
}

func TestWhoKeepsTheMap(t *testing.T) {
	for name, test := range map[string]struct {
		fleet
		// want is the first choice, and then the next when the second of those is away.
		want, then string
	}{
		"one shard on one host":     {fleet{shards: 1, machines: 1}, "0-a 0-b 0-c root-0", "0-a 0-b 0-c root-0"},
		"two shards on one host":    {fleet{shards: 2, machines: 1}, "0-a 0-b 0-c 1-a 1-b 1-c", "0-a 0-c 1-a 1-b"},
		"three shards on one host":  {fleet{shards: 3, machines: 1}, "0-a 0-b 0-c 1-a 1-b 1-c", "0-a 0-c 1-a 1-b 1-c 2-b"},
		"many shards on one host":   {fleet{shards: 100, machines: 1}, "0-a 0-b 0-c 1-a 1-b 1-c", "0-a 0-c 1-a 1-b 1-c 2-b"},
		"three machines":            {fleet{shards: 1, machines: 3}, "0-a 0-b 0-c", "0-a 0-c"},
		"three machines and a root": {fleet{shards: 1, machines: 3, rootIsApart: true}, "0-a 0-b 0-c root-0", "0-a 0-b 0-c root-0"},
	} {
		top := test.topology()
		chosen := choose(top, founders(top), without())
		if next := choose(top, chosen, without(chosen[1])); short(chosen) != test.want || short(next) != test.then {
			t.Errorf("%s: %s, and then %s", name, short(chosen), short(next))
		}
	}
}

func TestPlacersFailApartAndStayPut(t *testing.T) {
	for f, want := range map[fleet]struct{ placers, inARack, afterADeath int }{
		{shards: 4, machines: 4, racks: 4}:                    {4, 1, 4},
		{shards: 5, machines: 5, racks: 5}:                    {4, 1, 4},
		{shards: 2, machines: 6, racks: 3}:                    {6, 2, 4},
		{shards: 6, machines: 6, racks: 6}:                    {6, 1, 4},
		{shards: 800, machines: 2400, racks: 3}:               {6, 2, 6},
		{shards: 8000, machines: 2400, racks: 60}:             {6, 1, 6},
		{shards: 3, machines: 3, racks: 3, rootIsApart: true}: {4, 2, 4},
	} {
		top := f.topology()
		chosen := choose(top, founders(top), without())
		hosts, racks := map[string]bool{}, map[string]int{}
		for _, name := range chosen {
			hosts[top.Node(name).Host()] = true
			racks[top.Node(name).Rack]++
		}
		if len(chosen) != want.placers || len(hosts) != want.placers || slices.Max(slices.Collect(maps.Values(racks))) != want.inARack {
			t.Errorf("%+v: %s, on %d machines and in the racks %v", f, short(chosen), len(hosts), racks)
		}
		if again := choose(top, chosen, without()); !slices.Equal(again, chosen) {
			t.Errorf("%+v: %s become %s with no cause", f, short(chosen), short(again))
		}
		dead := top.Node(chosen[0]).Host()
		isUsable := func(name string) bool { return top.Node(name).Host() != dead }
		next := choose(top, chosen, isUsable)
		newcomers := slices.DeleteFunc(slices.Clone(next), func(name string) bool { return slices.Contains(chosen, name) })
		if len(next) != want.afterADeath || len(newcomers) > 2 || !slices.Equal(choose(top, next, isUsable), next) {
			t.Errorf("%+v: %s become %s without %s, and then %s", f, short(chosen), short(next), dead, short(choose(top, next, isUsable)))
		}
	}
}
