package parquet

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

func newThoroughEncoder() *Encoder {
	e := NewEncoder(nil)
	e.HasTime = func() bool { return true }
	return e
}

// addWandering adds series that each keep near a level of their own, as real readings do.
func addWandering(t *testing.T, e *Encoder, r *rand.Rand, all *chunk.Samples) {
	odd := []float64{0, math.Copysign(0, -1), math.NaN(), math.Float64frombits(series.StaleNaN)}
	levels := 1000 << r.IntN(8)
	for range 50 + r.IntN(600) {
		start, level := all.Len(), r.IntN(levels)
		for time := range 1000 + r.Int64N(500) {
			level += r.IntN(7) - 3
			all.Append(time, float64(level)/100)
		}
		if r.IntN(50) == 0 {
			all.Values[start] = odd[r.IntN(len(odd))]
		}
		add(t, e, fmt.Appendf(nil, "n\x00%09d\x00", start), all.Slice(start, all.Len()))
	}
}

func TestAnEncoderThatHasTimeMakesReadingsSmaller(t *testing.T) {
	var sizes [2]int
	for i, e := range []*Encoder{NewEncoder(nil), newThoroughEncoder()} {
		r := rand.New(rand.NewPCG(1, 2))
		for range 4 {
			addWandering(t, e, r, new(chunk.Samples))
			sizes[i] += len(e.Flush())
		}
	}
	if sizes[1] > sizes[0]*7/8 {
		t.Errorf("%d bytes, and %d without the time", sizes[1], sizes[0])
	}
}
