package vector

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/series"
)

func TestAGroupGivesTheSameIDsAndShards(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random, hasher := rand.New(source), series.NewHasher("cluster")
	for _, placement := range []series.Placement{{Shards: 1<<31 - 1}, {Shards: 800, By: "a"}} {
		group := NewIDGroup(hasher, placement)
		for size := range maxLaneKey + 20 {
			var wantIDs []series.ID
			var wantShards []int
			for lane := range 1 + size%IDLanes {
				key := make(series.Key, size)
				if lane > 0 {
					key = make(series.Key, random.IntN(maxLaneKey+20))
				}
				_, _ = source.Read(key)
				if lane%3 == 1 {
					copy(key, "a\x00b\x00")
				}
				group.Add(key)
				wantIDs, wantShards = append(wantIDs, hasher.ID(key)), append(wantShards, placement.Shard(key))
			}
			if ids, shards := group.Finish(); !slices.Equal(ids, wantIDs) || !slices.Equal(shards, wantShards) {
				t.Fatalf("with a first key of %d bytes: got %x and %v, want %x and %v", size, ids, shards, wantIDs, wantShards)
			}
		}
	}
}
