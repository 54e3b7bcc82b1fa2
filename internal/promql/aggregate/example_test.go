package aggregate_test

import (
	"fmt"

	"kestrelgrid.example/sluice/internal/promql/aggregate"
)

func Example() {
	var root aggregate.Partial
	root.Reset(1)
	for _, terms := range [][]float64{{1e100, 2}, {-1e100, 8}} {
		var leaf aggregate.Partial
		leaf.Reset(1)
		for _, term := range terms {
			_ = leaf.Add("sum", []float64{term})
		}
		_ = root.MergeCell(leaf.AppendCell(nil, 0, 1), 0, make([]float64, 1))
	}
	fmt.Println(root.Finish("sum", nil))
	// Output: [10]
}
