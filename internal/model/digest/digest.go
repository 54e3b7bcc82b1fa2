// Package digest summarises sets of samples so that replicas can find where they differ.
package digest

import (
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// The widths of time, in milliseconds, for which digests are kept.
const (
	Minute int64 = 60_000
	Day          = chunk.Window
)

// A Digest describes a set of samples, whatever their order or encoding. The
// digests of disjoint sets add up to that of their union.
//
// Sum is the total of each sample's term times its series' Weight. The product
// binds the sample to its key, and being linear it can be taken from a chunk's
// summary without decoding the chunk.
type Digest struct {
	Count int64
	Sum   uint64
}

// Add adds the samples that other describes.
func (d *Digest) Add(other Digest) { d.Count, d.Sum = d.Count+other.Count, d.Sum+other.Sum }

// A Weight stands for a series in a digest. It is odd, so that it loses no bit of a term.
type Weight uint64

// Hash is the hash of a key that the store uses throughout. It is mixed again
// because the keys of one shard agree in their XXH64 modulo the shard count.
func Hash(key series.Key) uint64 { return series.Mix(xxhash.Sum64(key)) }

// WeightOf returns the weight of the series with the given Hash.
func WeightOf(hash uint64) Weight { return Weight(hash | 1) }

// Run returns the digest of a run of the series' samples.
func (w Weight) Run(s chunk.Summary) Digest {
	return Digest{int64(s.Count), uint64(w) * (s.Sum + s.NaNSum + uint64(s.Count))}
}

// term is what one sample adds to the factor in Run.
func term(t int64, v float64) uint64 {
	sum := series.Term(t, math.Float64bits(v)) + 1
	if math.IsNaN(v) {
		sum += series.Term(t, series.PlainNaN)
	}
	return sum
}

// A Cell is the digest of all samples in one span of time.
type Cell struct {
	Start int64
	Digest
}

// A Source keeps cells for each Minute and each Day.
type Source interface {
	// AppendCells appends, in any order, the cells of one of those widths that
	// start from start to end.
	AppendCells(dst []Cell, width, start, end int64) ([]Cell, error)
}

// Collect adds up the sources' cells into cells of the given width, a multiple
// of Minute. It returns those that start from start to end and are not empty,
// in order, in buf's memory.
func Collect[S Source](buf []Cell, sources []S, width, start, end int64) ([]Cell, error) {
	kept := Minute
	if width%Day == 0 {
		kept = Day
	}
	start, end = Floor(start+width-1, width), Floor(end, width)+width-1
	cells := buf[:0]
	for _, source := range sources {
		var err error
		if cells, err = source.AppendCells(cells, kept, start, end); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(cells, func(a, b Cell) int { return cmp.Compare(a.Start, b.Start) })
	sums := cells[:0]
	for _, c := range cells {
		if c.Start = Floor(c.Start, width); len(sums) > 0 && sums[len(sums)-1].Start == c.Start {
			sums[len(sums)-1].Add(c.Digest)
		} else {
			sums = append(sums, c)
		}
	}
	return slices.DeleteFunc(sums, func(c Cell) bool { return c.Digest == Digest{} }), nil
}

// Floor rounds t down to a multiple of width.
func Floor(t, width int64) int64 { return t - (t%width+width)%width }
