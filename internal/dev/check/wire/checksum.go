package wire

import (
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"
)

// The two NaNs that ndjson tells apart.
const (
	NaN   uint64 = 0x7FF8000000000001
	Stale uint64 = 0x7FF0000000000002
)

const golden = 0x9E3779B97F4A7C15

// A Sample is a time in milliseconds, and the bits of a value.
type Sample struct {
	Time int64
	Bits uint64
}

// A Series is labels with samples.
type Series struct {
	Labels  Labels
	Samples []Sample
}

// A Digest computes what a trailer must say.
type Digest struct {
	series, samples int64
	checksum        uint64
}

// Add takes the next whole series.
func (d *Digest) Add(s Series) {
	name := xxhash.New()
	for _, label := range s.Labels {
		_, _ = name.WriteString(label.Name + "\xff" + label.Value + "\xff") // a hash never fails
	}
	sum := uint64(len(s.Samples))
	for _, sample := range s.Samples {
		if math.IsNaN(math.Float64frombits(sample.Bits)) {
			sample.Bits = NaN
		}
		sum += mix(sample.Bits ^ uint64(sample.Time)*golden)
	}
	d.checksum = d.checksum*golden + mix(name.Sum64()^mix(sum))
	d.series++
	d.samples += int64(len(s.Samples))
}

// Totals returns the counts and checksum of the series so far.
func (d *Digest) Totals() Totals {
	return Totals{d.series, d.samples, fmt.Sprintf("%016x", d.checksum)}
}

func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xBF58476D1CE4E5B9
	x = (x ^ x>>27) * 0x94D049BB133111EB
	return x ^ x>>31
}
