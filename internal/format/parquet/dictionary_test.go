package parquet

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestDictionaryNumbersEachValueOnce(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	odd := []float64{0, math.Copysign(0, -1), math.NaN(), math.Inf(1), math.MaxFloat64, 5e-324}
	kinds := []func() float64{
		func() float64 { return float64(r.IntN(9000)-500) / 100 },
		func() float64 { return float64(r.IntN(9000) * slotCount) },
		func() float64 { return float64(r.IntN(9000)) / 7e6 },
		func() float64 { return odd[r.IntN(len(odd))] },
	}
	d := new(dictionary)
	for first := range kinds {
		d.reset()
		want := map[uint64]int32{}
		for turn := range 4 * len(kinds) {
			values := make([]float64, trialEntries)
			for i := range values {
				values[i] = kinds[(first+turn)%len(kinds)]()
			}
			for row, index := range d.appendIndices(nil, values) {
				word := math.Float64bits(values[row])
				if _, known := want[word]; !known {
					want[word] = int32(len(want))
				}
				if index != want[word] || math.Float64bits(d.values()[index]) != word {
					t.Fatalf("%v has the index %d, want %d", values[row], index, want[word])
				}
			}
		}
	}
}
