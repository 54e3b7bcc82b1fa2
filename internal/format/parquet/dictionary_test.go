package parquet

import (
	"math"
	"math/rand/v2"
	"testing"

	"kestrelgrid.example/sluice/internal/model/chunk"
)

func TestDictionaryNumbersEachValueOnce(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	odd := []float64{0, math.Copysign(0, -1), math.NaN(), math.Inf(1), math.MaxFloat64, 5e-324}
	kinds := []func() float64{
		func() float64 { return float64(r.IntN(9000)-500) / 100 },
		func() float64 { return float64(r.IntN(9000) * slotCount) },
		func() float64 { return float64(r.IntN(9000)) / 7e6 },
		func() float64 { return float64(r.IntN(900)) },
		func() float64 { return float64(r.IntN(900) + r.IntN(200)/199<<16) }, // spikes
		func() float64 { return float64(r.IntN(900) + 1<<16) },               // the same low bits
		func() float64 { return float64(r.IntN(900)-450) / 10 },
		func() float64 { return odd[r.IntN(len(odd))] },
	}
	d := new(dictionary)
	var encoder chunk.Encoder
	var decoder chunk.Decoder
	for first := range kinds {
		d.reset()
		want := map[uint64]uint16{}
		for turn := range 10 * len(kinds) {
			var s chunk.Samples
			for i := range []int64{chunk.MaxSamples, 1, 30, 700, 3}[turn%5] {
				s.Append(i, kinds[(first+turn/2)%len(kinds)]())
			}
			scaled, values, _, err := decoder.DecodeScaled(encoder.Append(nil, s))
			if err != nil {
				t.Fatal(err)
			}
			for row, index := range d.appendIndices(nil, &scaled, values) {
				word := math.Float64bits(values[row])
				if _, known := want[word]; !known {
					want[word] = uint16(len(want))
				}
				if index != want[word] || math.Float64bits(d.values()[index]) != word {
					t.Fatalf("%v has the index %d, want %d", values[row], index, want[word])
				}
			}
		}
	}
}
