package driver

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/series"
)

// sliceBorders returns the borders between n equal slices. Each is the number of slices before it.
func sliceBorders(n int) (between []series.Key) {
	for i := 1; i < n; i++ {
		between = append(between, fmt.Appendf(nil, "%06d", i))
	}
	return between
}

func TestEachRoundIsSmallerThanTheLastAndSpreadOverAllKeys(t *testing.T) {
	const tasks, ranges = 8, 8 * rangesPerTask
	all := sliceBorders(ranges * slicesPerRange)
	var ends []int
	for _, border := range taper(all, ranges) {
		ends = append(ends, 1+slices.IndexFunc(all, func(k series.Key) bool { return bytes.Equal(k, border) }))
	}
	starts, ends := append([]int{0}, ends...), append(ends, len(all)+1)

	largest := len(all)
	for round := range slices.Chunk(inTurn(make([]Range, ranges)), tasks) {
		smallest := largest
		for task, i := range round {
			size, part := ends[i]-starts[i], starts[i]*tasks/(len(all)+1)
			if smallest = min(smallest, size); size >= largest {
				t.Errorf("range %d has %d slices, and one of the round before %d", i, size, largest)
			}
			if part != task {
				t.Errorf("task %d of a round begins in part %d of the keys", task, part)
			}
		}
		largest = smallest
	}
}

func TestBordersRiseHoweverFewSlicesThereAre(t *testing.T) {
	for n := 2; n < 70; n++ {
		for ranges := range 20 {
			borders := taper(sliceBorders(n), ranges)
			if len(borders) > max(ranges-1, 0) || n >= ranges*slicesPerRange && len(borders) < ranges-1 {
				t.Errorf("%d slices give %d borders for %d ranges", n, len(borders), ranges)
			}
			for i := 1; i < len(borders); i++ {
				if bytes.Compare(borders[i-1], borders[i]) >= 0 {
					t.Errorf("%d slices in %d ranges have the borders %q", n, ranges, borders)
				}
			}
		}
	}
}

func TestAResumedJobKeepsItsRounds(t *testing.T) {
	ranges := make([]Range, 10)
	ranges[0].Done, ranges[5].Done = true, true
	if got, want := inTurn(ranges), []int{4, 8, 1, 9, 2, 6, 3, 7}; !slices.Equal(got, want) {
		t.Errorf("the order is %v, want %v", got, want)
	}
}
