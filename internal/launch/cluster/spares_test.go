package cluster

import (
	"slices"
	"strconv"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/heal"
)

func TestTheDefaultSparesReplaceAnyMachine(t *testing.T) {
	for _, tc := range []sparesCase{{4, 4, 12, false}, {9, 6, 9, true}, {10, 12, 24, true}, {30, 40, 18, true}, {300, 800, 48, true}} {
		tc.check(t)
	}
}

func TestTheDefaultSparesOfSixMachinesKeepTheRacks(t *testing.T) {
	for _, tc := range []sparesCase{{6, 4, 12, true}, {6, 40, 126, true}, {7, 6, 21, true}, {8, 8, 33, true}} {
		tc.check(t)
	}
}

func TestTheDefaultSparesOfFiveMachinesKeepTheRacks(t *testing.T) {
	knownbug.Expect(t, "is replaced by", sparesCase{5, 4, 12, true}.check)
}

type sparesCase struct {
	machines, shards, atMost int
	keepsRacks               bool
}

func (tc sparesCase) check(t *testing.T) {
	spec, fleet := DefaultSpec(), Fleet{BasePort: 9400, DataDir: "/data", NoRacks: tc.machines == 4}
	for i := range tc.machines {
		fleet.Hosts = append(fleet.Hosts, "db"+strconv.Itoa(i))
	}
	spec.Shards = tc.shards
	if spec.Spares = fleet.DefaultSpares(spec); spec.Spares > tc.atMost {
		t.Errorf("%+v: %d spares", tc, spec.Spares)
	}
	top, err := fleet.Plan(spec)
	if err != nil {
		t.Fatal(err)
	}
	for _, host := range fleet.Hosts {
		spares := slices.DeleteFunc(top.Spares(), func(n *topology.Node) bool { return n.Host() == host })
		for _, lost := range slices.DeleteFunc(top.StorageOn(host), (*topology.Node).IsSpare) {
			spare := heal.Successor(top, lost, spares, nil)
			if spare == nil || tc.keepsRacks && spare.Rack != lost.Rack {
				t.Fatalf("%+v: %s in rack %q is replaced by %+v", tc, lost.Name, lost.Rack, spare)
			}
			spares = slices.DeleteFunc(spares, spare.Is)
		}
	}
}
