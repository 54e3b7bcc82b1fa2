package store

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"kestrelgrid.example/sluice/internal/model/chunk"
)

// A window is some whole days, and the segments that may hold them. A reader takes a series through one
// window at a time, so a piece costs a look at the segments of its own days, and not at those of the year.
type window struct {
	end      int64   // it starts after the end of the one before
	segments []int32 // indexes, the oldest first
}

// windows cover all time, in order.
type windows []window

// segmentsPerWindow is how many segments start in a window before the next day begins another.
const segmentsPerWindow = 6

func newWindows(segments []*segmentFile) (all windows) {
	byStart := make([]int32, len(segments))
	for i := range byStart {
		byStart[i] = int32(i)
	}
	firstDay := func(i int32) int64 { return chunk.WindowStart(segments[i].Times.Start) }
	slices.SortFunc(byStart, func(a, b int32) int { return cmp.Compare(firstDay(a), firstDay(b)) })

	var members []int32
	closeAt := func(end int64) {
		all = append(all, window{end, slices.Sorted(slices.Values(members))})
		members = slices.DeleteFunc(members, func(i int32) bool { return segments[i].Times.End <= end })
	}
	started := 0
	for n, i := range byStart {
		if started >= segmentsPerWindow && firstDay(i) > firstDay(byStart[n-1]) {
			closeAt(firstDay(i) - 1)
			started = 0
		}
		members = append(members, i)
		started++
	}
	closeAt(math.MaxInt64)
	return all
}

// at returns the window of a time.
func (w windows) at(t int64) *window {
	return &w[sort.Search(len(w)-1, func(i int) bool { return w[i].end >= t })]
}
