package reference

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/storage/synthetic"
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

// sumSamples counts the day's samples from start to end, and adds up their terms.
// It overwrites the day's integers.
func sumSamples(day *synthetic.Day, start, end int64) (count int64, sum uint64) {
	from, _ := slices.BinarySearch(day.Times, start)
	to, _ := slices.BinarySearch(day.Times, end+1)
	to = max(from, to)
	times, values := day.Times[from:to], day.Integers[from:to]
	if divisor := math.Pow10(day.Decimals); !day.Bits {
		for i, n := range values {
			values[i] = int64(math.Float64bits(float64(n) / divisor))
		}
	}
	for i, t := range times {
		bits := uint64(values[i])
		if bits&^(1<<63) > 0x7FF<<52 {
			bits = 0x7FF8000000000001
		}
		sum += mix(bits ^ uint64(t)*multiplier)
	}
	return int64(len(times)), sum
}

// A labelSet is each name and value, in name order, followed by 0xFF.
type labelSet []byte

// compare orders label sets field by field, a prefix first.
func compare(a, b labelSet) int {
	for len(a) > 0 && len(b) > 0 {
		i, j := bytes.IndexByte(a, 0xFF), bytes.IndexByte(b, 0xFF)
		if order := bytes.Compare(a[:i], b[:j]); order != 0 {
			return order
		}
		a, b = a[i+1:], b[j+1:]
	}
	return len(a) - len(b)
}

// A seriesRun is the totals of consecutive series of a result.
type seriesRun struct {
	first, last     labelSet
	series, samples int64
	checksum        uint64
	power           uint64 // multiplier to the power of series
}

// runOf returns the run of one series.
func runOf(set labelSet, samples int64, sum uint64) seriesRun {
	return seriesRun{
		first: set, last: set, series: 1, samples: samples,
		checksum: mix(xxhash.Sum64(set) ^ mix(sum+uint64(samples))), power: multiplier,
	}
}

// join appends next, which must come later in the order of label sets.
func (r *seriesRun) join(next seriesRun) error {
	switch {
	case next.series == 0:
	case r.series == 0:
		*r = next
		r.first, r.last = slices.Clone(next.first), slices.Clone(next.last)
	case compare(r.last, next.first) >= 0:
		return fmt.Errorf("generated series are out of order: %q before %q", r.last, next.first)
	default:
		r.last, r.series, r.samples = append(r.last[:0], next.last...), r.series+next.series, r.samples+next.samples
		r.checksum, r.power = r.checksum*next.power+next.checksum, r.power*next.power
	}
	return nil
}
