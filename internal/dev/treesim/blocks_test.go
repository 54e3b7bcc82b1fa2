package treesim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A witness goes over to blocks at once for a range of keys, and otherwise only after more pieces than most tests have.

func TestSchedulesOfRanges(t *testing.T) {
	runSchedules(t, *schedules/3, func(r *rand.Rand, d *dataset) stream.Query {
		req := randomRequest(r, d)
		if req.Through == nil {
			req.Through = allRanges().Through
		}
		return req
	})
}

// Each way of differing is tried at each place in a block, and in blocks that cross the end of a frame.
func TestABlockHidesNoDifference(t *testing.T) {
	long.Only(t)
	const count = 120
	r := rand.New(rand.NewPCG(1, 1))
	sound := make([]stored, count)
	for i := range sound {
		sound[i] = stored{keyOf(2*i, ""), 0, noise(r, 100)}
	}
	for name, spoil := range map[string]func(held []stored, i int) []stored{
		"a series is missing": func(held []stored, i int) []stored { return slices.Delete(held, i, i+1) },
		"a series is extra": func(held []stored, i int) []stored {
			return slices.Insert(held, i+1, stored{keyOf(2*i+1, ""), 0, held[i].Samples})
		},
		"a key differs": func(held []stored, i int) []stored {
			held[i].key = keyOf(2*i+1, "")
			return held
		},
		"a sample is missing": func(held []stored, i int) []stored {
			held[i].Samples = held[i].Slice(1, held[i].Len())
			return held
		},
		"a value differs": func(held []stored, i int) []stored {
			held[i].Values = append([]float64{-1}, held[i].Values[1:]...)
			return held
		},
		"two series have changed places": func(held []stored, i int) []stored {
			held[i-1].Samples, held[i].Samples = held[i].Samples, held[i-1].Samples
			return held
		},
	} {
		for _, at := range []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 60, count - 2, count - 1} {
			s := plain(0, 1, 1)
			s.data.saved, s.data.replicas[0] = sound, [3][]stored{sound, sound, sound}
			s.data.replicas[0][at%3] = spoil(slices.Clone(sound), at)
			scenario(t, fmt.Sprint(name, " at ", at), s, func(_ *testing.T, c *cluster) {
				for range 8 { // so that the odd replica is the data, the witness and neither
					c.mustRead(allRanges(), nil)
				}
			})
		}
	}
}

func TestAWitnessSendsLittleAcrossSites(t *testing.T) {
	long.Only(t)
	for name, samples := range map[string]int{"days": 1440, "quarters of an hour": 96, "a few minutes": 11} {
		r, s := rand.New(rand.NewPCG(1, 1)), inSites(0, 1)
		s.data, s.task = newDataset(siteShards), true
		for i := range 2_000_000 / max(samples, 100) {
			s.data.add(stored{keyOf(i, ""), r.IntN(siteShards), noise(r, samples)}, nil)
		}
		scenario(t, name, s, func(t *testing.T, c *cluster) {
			c.mustRead(allRanges(), nil) // which opens the links
			before := c.fabric.across.Load()
			got := c.mustRead(allRanges(), nil)
			share := float64(c.fabric.across.Load()-before) / float64(got.bytes)
			if t.Logf("%.2f%% of the result", 100*share); share > 0.01 {
				t.Error("the witnesses have sent too much")
			}
		})
	}
}
