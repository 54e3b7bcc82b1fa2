package upload

import (
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestPagesThatAreNewestFirstNeedNoFlag(t *testing.T) {
	knownbug.Expect(t, "add --day-start", func(t *testing.T) {
		g := datedHours("date,time,kw", 5, hoursBut(0, 23, -1))
		want, _ := delivered(t, piped(g.csv()))
		paged := slices.Clone(g[:1])
		for _, page := range slices.Backward(slices.Collect(slices.Chunk(g[1:], 20))) {
			paged = append(paged, page...)
		}
		got, _ := delivered(t, piped(paged.csv()))
		require(t, got, want)
	})
}
