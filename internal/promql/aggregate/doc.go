// Package aggregate combines the series of one group, step by step, for PromQL's aggregations.
//
// A Partial holds what is known of a group at a block of steps, as columns of floats: an average has a column of
// counts, and two or more for its sum. A step without a point holds the staleness marker, here as in all of PromQL.
//
// The one invariant is that partials combine in any order and any grouping, and always finish with the same bits.
// So it does not matter which node or core has added which series, or which of them failed. Sums are therefore
// exact until Finish rounds them once:
//
//	leaf 1   Add(1e100), Add(2)     holds 1e100 and 2
//	leaf 2   Add(-1e100), Add(8)    holds -1e100 and 8
//	root     MergeCell of both      Finish gives 10, where floats added in turn would give 0 or 8
//
// Between nodes a partial travels as the body of a Cell record.
package aggregate

import (
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

var (
	absent     = math.Float64frombits(series.StaleNaN)
	blankBlock = slices.Repeat([]float64{absent}, chunk.MaxSamples)
)

func isAbsent(v float64) bool { return series.IsStale(v) }

// blank returns n absent values, in the memory of values if they fit.
func blank(values []float64, n int) []float64 { return append(values[:0], blankBlock[:n]...) }
