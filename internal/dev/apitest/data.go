// Package apitest serves the real export endpoints from series in memory, with
// faults on demand, for the tests of everything between the root and the user.
//
// Expected totals come straight from the checksum's definition, and never from the code under test:
//
//	data := apitest.Generate(1000, 60)
//	want := data.Totals()
package apitest

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// Shards is the number of shards that a Server's series are spread over.
const Shards = 16

// Start is the time of the first generated sample: 2027-01-03 00:00 UTC.
const Start int64 = 1798934400000

// A Series is a whole series.
type Series struct {
	Key series.Key
	chunk.Samples
}

// Data is a list of series in key order.
type Data []Series

// Key returns the key of the given names and values.
func Key(pairs ...string) series.Key {
	var labels []series.Label
	for pair := range slices.Chunk(pairs, 2) {
		labels = append(labels, series.Label{Name: pair[0], Value: pair[1]})
	}
	key, err := series.NewKey(labels...)
	if err != nil {
		panic(err)
	}
	return key
}

// Generate returns count series called m, with a sample a minute. Nine in ten are
// short decimals, and their region is skewed.
func Generate(count, samples int) Data {
	random := rand.New(rand.NewPCG(1, 2))
	data := make(Data, count)
	for i := range data {
		region := fmt.Sprint("r", int(math.Pow(random.Float64(), 4)*10))
		data[i].Key = Key("__name__", "m", "region", region, "serial", fmt.Sprintf("%07d", i))
		level := 23000 + random.IntN(1000)
		for j := range samples {
			value := float64(level+random.IntN(100)) / 100
			if i%10 == 9 {
				value = random.NormFloat64()
			}
			data[i].Append(Start+int64(j)*60_000, value)
		}
	}
	return data.Sorted()
}

// Sorted sorts d and returns it.
func (d Data) Sorted() Data {
	slices.SortFunc(d, func(a, b Series) int { return bytes.Compare(a.Key, b.Key) })
	return d
}

// Totals returns the counts and the checksum of all of d, straight from their definition.
func (d Data) Totals() (totals series.Totals) {
	for _, s := range d {
		var sum uint64
		for i, t := range s.Times {
			sum += series.Term(t, series.Bits(s.Values[i]))
		}
		totals.Add(s.Key.Hash(), int64(s.Len()), sum)
	}
	return totals
}

// Without returns d less what a shard holds after a position.
func (d Data) Without(shard int, after series.Cursor) (rest Data) {
	for _, s := range d {
		if order := bytes.Compare(s.Key, after.Key); s.Key.Shard(Shards) == shard && order > 0 {
			continue
		} else if s.Key.Shard(Shards) == shard && order == 0 {
			s.Samples = s.Between(series.MinTime, after.Time)
		}
		rest = append(rest, s)
	}
	return rest
}
