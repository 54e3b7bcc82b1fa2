package vector

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/series"
)

func TestAGroupGivesTheHashersIDs(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random, hasher := rand.New(source), series.NewHasher("cluster")
	group := NewIDGroup(hasher)
	for size := range maxLaneKey + 20 {
		var want []series.ID
		for lane := range 1 + size%IDLanes {
			key := make(series.Key, size)
			if lane > 0 {
				key = make(series.Key, random.IntN(maxLaneKey+20))
			}
			_, _ = source.Read(key)
			group.Add(key)
			want = append(want, hasher.ID(key))
		}
		if got := group.Finish(); !slices.Equal(got, want) {
			t.Fatalf("with a first key of %d bytes: got %x, want %x", size, got, want)
		}
	}
}
