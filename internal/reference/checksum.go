package reference

import (
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/synthetic"
)

// This file repeats the checksum of package series on purpose: a mistake in
// either shows as a difference between the two.

const multiplier = 0x9E3779B97F4A7C15

func mix(x uint64) uint64 {
	x ^= x >> 30
	x *= 0xBF58476D1CE4E5B9
	x ^= x >> 27
	x *= 0x94D049BB133111EB
	x ^= x >> 31
	return x
}

func term(t int64, v float64) uint64 {
	bits := math.Float64bits(v)
	if math.IsNaN(v) {
		bits = 0x7FF8000000000001
	}
	return mix(bits ^ uint64(t)*multiplier)
}

// sumSamples counts the day's samples from start to end, and adds up their terms.
func sumSamples(day *synthetic.Day, start, end int64) (count int64, sum uint64) {
	divisor := math.Pow10(day.Decimals)
	for i, t := range day.Times {
		if t < start || t > end {
			continue
		}
		v := math.Float64frombits(uint64(day.Integers[i]))
		if !day.Bits {
			v = float64(day.Integers[i]) / divisor
		}
		count, sum = count+1, sum+term(t, v)
	}
	return count, sum
}

// A run is the totals of consecutive series of a result.
type run struct {
	first, last     labels.Labels
	series, samples int64
	checksum        uint64
	power           uint64 // multiplier to the power of series
}

// runOf returns the run of one series.
func runOf(set labels.Labels, samples int64, sum uint64) run {
	text := make([]byte, 0, 256)
	set.Range(func(l labels.Label) {
		text = append(append(text, l.Name...), 0xFF)
		text = append(append(text, l.Value...), 0xFF)
	})
	return run{
		first: set, last: set, series: 1, samples: samples,
		checksum: mix(xxhash.Sum64(text) ^ mix(sum+uint64(samples))), power: multiplier,
	}
}

// join appends next, which must come later in the order of label sets.
func (r *run) join(next run) error {
	switch {
	case next.series == 0:
	case r.series == 0:
		*r = next
	case labels.Compare(r.last, next.first) >= 0:
		return fmt.Errorf("generated series are out of order: %v before %v", r.last, next.first)
	default:
		r.last, r.series, r.samples = next.last, r.series+next.series, r.samples+next.samples
		r.checksum, r.power = r.checksum*next.power+next.checksum, r.power*next.power
	}
	return nil
}
