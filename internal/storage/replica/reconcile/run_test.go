package reconcile

import (
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/digest"
)

func TestOnlyThinDaysThatFollowOneAnotherAreJoined(t *testing.T) {
	var days []Cell
	add := func(first, count, samples int64) {
		for day := range count {
			c := Cell{Start: (first + day) * digest.Day, Width: digest.Day}
			c.Digests[1].Count = samples
			days = append(days, c)
		}
	}
	add(-5, maxDays+2, thinDay)
	add(100, 3, 1)
	add(103, 2, thinDay+1)
	add(105, 2, 1)
	runs := joinDays(days)
	var lengths []int
	for _, r := range runs {
		lengths = append(lengths, len(r))
	}
	if want := []int{maxDays, 2, 3, 1, 1, 2}; !slices.Equal(lengths, want) || !slices.Equal(slices.Concat(runs...), days) {
		t.Errorf("the runs have %v days, want %v, and all in order", lengths, want)
	}
}
