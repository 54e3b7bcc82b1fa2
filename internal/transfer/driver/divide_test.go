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
	for rounds := 1; rounds <= maxRounds; rounds++ {
		checkRounds(t, 8, 8*rounds)
	}
}

func checkRounds(t *testing.T, tasks, ranges int) {
	all := sliceBorders(ranges * slicesPerRange)
	var ends []int
	for _, border := range taper(all, ranges, tasks) {
		ends = append(ends, 1+slices.IndexFunc(all, func(k series.Key) bool { return bytes.Equal(k, border) }))
	}
	starts, ends := append([]int{0}, ends...), append(ends, len(all)+1)

	largest := len(all)
	for round := range slices.Chunk(indexes(lanes(ranges, tasks)), tasks) {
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
			borders := taper(sliceBorders(n), ranges, 1+n%5)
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
	if got, want := indexes(inTurn(ranges, 3)), []int{4, 8, 1, 9, 2, 6, 3, 7}; !slices.Equal(got, want) {
		t.Errorf("the order is %v, want %v", got, want)
	}
}

func indexes(lanes []*laneSchedule) (all []int) {
	for _, lane := range lanes {
		all = append(all, lane.index)
	}
	return all
}

func TestOnlyALargeJobWithLargeScansGetsAllRounds(t *testing.T) {
	for _, test := range []struct {
		series, shards int64
		tasks, want    int
	}{
		{30e6, 80, 16, 64}, {30e6, 800, 16, 64}, {30e6, 800, 64, 128}, {30e6, 8000, 64, 64},
		{60_000, 8, 1, 3}, {60_000, 8, 2, 2}, {10_000, 8, 16, 5}, {100, 8, 2, 0},
	} {
		if got := rangesFor(test.tasks, test.series, test.series/test.shards); got != test.want {
			t.Errorf("%+v: %d ranges", test, got)
		}
	}
}
