package read

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A window is some whole days, and the segments that may hold them. A reader takes a series through one
// window at a time, so a piece costs a look at the segments of its own days, and not at those of the year.
type window struct {
	end      int64   // it starts after the end of the one before
	segments []int32 // indexes, the oldest first
}

// windows cover all time, in order.
type windows []window

// Once segmentsPerWindow have started in a window, the next day begins another. So the two days that a night
// cuts mostly share one. Beyond manySegments most days are one segment, and each gets a window of its own.
const segmentsPerWindow, manySegments = 6, 24

func newWindows(segments []*version.SegmentFile) (all windows) {
	byStart := make([]int32, len(segments))
	for i := range byStart {
		byStart[i] = int32(i)
	}
	firstDay := func(i int32) int64 { return chunk.WindowStart(segments[i].Times.Start) }
	slices.SortFunc(byStart, func(a, b int32) int { return cmp.Compare(segments[a].Times.Start, segments[b].Times.Start) })

	all = make(windows, 0, len(segments)+1)
	var members []int32
	closeAt := func(end int64) {
		slices.Sort(members)
		all = append(all, window{end, slices.Clone(members)})
		members = slices.DeleteFunc(members, func(i int32) bool { return segments[i].Times.End <= end })
	}
	started, enough := 0, segmentsPerWindow
	if len(segments) > manySegments {
		enough = 1
	}
	for n, i := range byStart {
		if started >= enough && firstDay(i) > firstDay(byStart[n-1]) {
			closeAt(firstDay(i) - 1)
			started = 0
		}
		members = append(members, i)
		started++
	}
	closeAt(math.MaxInt64)
	return all
}

// find returns the index of a time's window. That is most likely the one at hand, or the next.
func (w windows) find(t int64, atHand int) int {
	for i := max(atHand, 0); i < min(atHand+2, len(w)); i++ {
		if t <= w[i].end && (i == 0 || w[i-1].end < t) {
			return i
		}
	}
	return sort.Search(len(w)-1, func(i int) bool { return w[i].end >= t })
}
