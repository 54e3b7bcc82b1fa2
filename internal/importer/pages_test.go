package importer

import (
	"slices"
	"testing"
)

func TestPagesThatAreNewestFirstNeedNoFlag(t *testing.T) {
	g := datedHours("date,time,kw", 5, hoursBut(0, 23, -1))
	want, _ := delivered(t, piped(g.csv()))
	paged := slices.Clone(g[:1])
	for _, page := range slices.Backward(slices.Collect(slices.Chunk(g[1:], 20))) {
		paged = append(paged, page...)
	}
	got, _ := delivered(t, piped(paged.csv()))
	require(t, got, want)
}

func TestPagesOfAnySizeMayRunAgainstTheirRows(t *testing.T) {
	g := datedHours("date,time,kw", 7, hoursBut(0, 23, -1))
	want, _ := delivered(t, piped(g.csv()))
	for _, size := range []int{10, 15, 20, 25, 30} {
		paged := slices.Clone(g[:1])
		for _, page := range slices.Backward(slices.Collect(slices.Chunk(g[1:], size))) {
			paged = append(paged, page...)
		}
		for range 2 {
			got, _ := delivered(t, piped(paged.csv()))
			require(t, got, want)
			slices.Reverse(paged[1:])
		}
	}
}
