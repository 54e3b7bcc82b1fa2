package store

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/series"
)

// Segments tend towards one for each day that has much data. So a day's export
// reads one file from end to end however many days there are, a finished day is
// not written again, and retention deletes whole files.

// planSeal returns the last times of the segments that a head with these days is
// cut into. A day with over a third of the samples gets its own.
func planSeal(days []digest.Cell) (ends []int64) {
	var total int64
	for _, day := range days {
		total += day.Count
	}
	for _, day := range days {
		if day.Count*3 > total {
			ends = append(ends, day.Start-1, day.Start+digest.Day-1)
		}
	}
	return append(ends, series.MaxTime)
}

// A scan of all time holds a cursor for each segment, so they are bounded in
// number and in the memory of their cursors. These are percentages of the bound.
const (
	softLimit = 75  // past which segments of different days are merged
	hardLimit = 100 // past which sealing waits for that
)

func exceeds(segments []*sealed, percent int) bool {
	const maxSegments, maxCursorBytes = 60, ScanBytes / 2
	bytes := 0
	for _, layer := range segments {
		bytes += layer.CursorBytes()
	}
	return len(segments) > maxSegments*percent/100 || bytes > maxCursorBytes*percent/100
}

const (
	// fanIn is how many segments of a size wait to be merged. Fewer would write
	// each sample more often, and more would slow the export of the current day.
	fanIn = 4
	// A day that none of this many newest segments belongs to counts as finished.
	recentSegments = 3
	// manyDays stands for the day of a segment that has several.
	manyDays = math.MinInt64
)

// planMerge returns the segments to merge next, in their order, or none.
func planMerge(all []*sealed, horizon int64) []*sealed {
	idle := slices.DeleteFunc(slices.Clone(all), func(l *sealed) bool { return l.merging })
	byDay := make(map[int64][]*sealed)
	for _, layer := range idle {
		// Rewriting drops what has expired, which may be everything.
		if layer.MinTime < horizon {
			return []*sealed{layer}
		}
		byDay[layer.day()] = append(byDay[layer.day()], layer)
	}
	recent := all[max(len(all)-recentSegments, 0):]
	for _, day := range slices.Sorted(maps.Keys(byDay)) {
		finished := day != manyDays && !slices.ContainsFunc(recent, func(l *sealed) bool { return l.day() == day })
		if inputs := withOverriders(all, similar(byDay[day], finished)); inputs != nil {
			return inputs
		}
	}
	if len(idle) == len(all) && exceeds(all, softLimit) {
		return withOverriders(all, cheapestNeighbours(idle))
	}
	return nil
}

func (l *sealed) day() int64 {
	if day := chunk.WindowStart(l.MinTime); day == chunk.WindowStart(l.MaxTime) {
		return day
	}
	return manyDays
}

// similar returns as many of the smallest segments as are worth merging: those
// in which the largest is not most of the work.
func similar(segments []*sealed, finished bool) (chosen []*sealed) {
	slices.SortStableFunc(segments, func(a, b *sealed) int { return cmp.Compare(a.Samples, b.Samples) })
	var smaller int64
	for i, layer := range segments {
		if i+1 >= fanIn && smaller >= 2*layer.Samples || finished && i > 0 && smaller >= layer.Samples/8 {
			chosen = segments[:i+1]
		}
		smaller += layer.Samples
	}
	return chosen
}

// cheapestNeighbours returns a few segments that follow one another in time.
func cheapestNeighbours(segments []*sealed) (chosen []*sealed) {
	// The newest are the smallest, but merging them frees a place only until the next seal.
	if len(segments) > 4*fanIn {
		segments = segments[:len(segments)-2*fanIn]
	}
	slices.SortStableFunc(segments, func(a, b *sealed) int { return cmp.Compare(a.MinTime+a.MaxTime, b.MinTime+b.MaxTime) })
	least, n := int64(math.MaxInt64), min(max(len(segments)/2, 2), fanIn)
	for i := 0; i+n <= len(segments); i++ {
		var size int64
		for _, layer := range segments[i : i+n] {
			size += layer.Size
		}
		if size < least {
			chosen, least = segments[i:i+n], size
		}
	}
	return chosen
}

// withOverriders puts chosen in the order of all. The result of a merge takes
// the place of its newest input, so older samples move past the segments between.
// It adds those of them that may override such a sample, or returns nil if one is busy.
func withOverriders(all, chosen []*sealed) (inputs []*sealed) {
	left := len(chosen)
	for _, layer := range all {
		switch {
		case slices.Contains(chosen, layer):
			inputs, left = append(inputs, layer), left-1
		case left > 0 && layer.overrides &&
			slices.ContainsFunc(inputs, func(older *sealed) bool { return older.Overlaps(layer.MinTime, layer.MaxTime) }):
			if layer.merging {
				return nil
			}
			inputs = append(inputs, layer)
		}
	}
	return inputs
}
