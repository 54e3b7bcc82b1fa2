package confirmed

import (
	"testing"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// After a restart, a server knows only the shards of its topology file until the storage nodes have answered.
// The replicas ask for its floors before that.
func TestAServerNamesItsFloorsOnShardsThatItsTopologyLacks(t *testing.T) {
	beforeGrowth := topology.New(topology.Shape{Shards: 1, Tiers: []int{1, 1}})
	k := Open(Config{Topology: topology.Hold(beforeGrowth), Network: agreeable{}, Log: discard})
	defer k.Close()
	onParent, onHeir := wire.Position{Term: 3, Index: 10}, wire.Position{Term: 4, Index: 20}
	k.Raise(series.Residue{Remainder: 0, Modulus: 1}, onParent)
	k.Raise(series.Residue{Remainder: 1, Modulus: 2}, onHeir)

	floors, err := k.answerConfirmed(nil, struct{}{})
	if err != nil || len(floors) != 2 || floors[0] != onParent || floors[1] != onHeir {
		t.Errorf("got %+v, %v", floors, err)
	}
}
