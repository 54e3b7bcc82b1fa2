package huge

import (
	"slices"
	"testing"
)

// The runtime lays these tables side by side, so advice beyond one's ends would wipe its neighbour.
func TestATableIsZeroAndLeavesItsNeighboursAlone(t *testing.T) {
	var tables [][][3]uint64
	for _, n := range []int{0, 1, 180_001, 200_003, 175_000, 400_007, 180_001} {
		table := Make[[3]uint64](n)
		if len(table) != n || slices.ContainsFunc(table, func(v [3]uint64) bool { return v != [3]uint64{} }) {
			t.Fatalf("a table of %d has %d elements, or is not zero", n, len(table))
		}
		for i := range table {
			table[i] = [3]uint64{1, 2, 3}
		}
		tables = append(tables, table)
	}
	for i, table := range tables {
		if slices.ContainsFunc(table, func(v [3]uint64) bool { return v != [3]uint64{1, 2, 3} }) {
			t.Errorf("table %d has changed", i)
		}
	}
}
