package stream

import (
	"testing"

	"kestrelgrid.example/sluice/internal/model/series"
)

func TestAFloorBindsOnlyTheShardsThatAreSplitOffAfterIt(t *testing.T) {
	var floors Floors
	floors.Raise(series.Residue{Modulus: 1}, Entry{1, 10})
	floors.Raise(series.Residue{Modulus: 2}, Entry{1, 20})
	floors.Raise(series.Residue{Remainder: 2, Modulus: 4}, Entry{2, 30})
	floors.Raise(series.Residue{Modulus: 2}, Entry{1, 15}) // a late reply
	for shard, want := range []Entry{{1, 20}, {1, 10}, {2, 30}, {1, 10}, {1, 20}, {1, 10}, {2, 30}} {
		for count := 1; count <= 7; count++ { // by which the query numbers its shards
			p := series.Placement{Shards: count, First: 1}
			if got := floors.For(p, []int{p.ShardOfHash(uint64(shard))}).Of(shard); got != want {
				t.Errorf("in a query of %d shards, shard %d has the floor %v, want %v", count, shard, got, want)
			}
		}
	}
}
