package heal

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestARemovedMachineCanBeAddedInAnotherRack(t *testing.T) {
	knownbug.Expect(t, `the cluster has new in rack "1"`, func(t *testing.T) {
		f := newFleet(1, 1)
		inRack := func(rack string) Order {
			return Add(Machine{Host: "new", Rack: rack, Counts: topology.Counts{Storage: 1}})
		}
		for _, order := range []Order{inRack("1"), Remove("new"), inRack("2")} {
			if err := f.give(order); err != nil {
				t.Fatal(err)
			}
		}
	})
}
