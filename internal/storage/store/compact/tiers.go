package compact

import (
	"cmp"
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/budget"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

const (
	// FanIn is how many files of a size wait to be merged. Fewer would write
	// each sample more often, and more would slow the export of the current day.
	FanIn = 4
	// DayParts is how many segments the current day may have. The nightly export starts
	// before they are merged, and pays a read in each of them for each series.
	DayParts = 5
)

// Similar returns the longest run of neighbours that is worth merging: one in which the largest is not most of the work.
func Similar(segments []*version.SegmentFile) (chosen []*version.SegmentFile) {
	for first := range segments {
		var sum, largest int64
		for i, f := range segments[first:] {
			if !f.Available() {
				break
			}
			sum, largest = sum+f.Samples, max(largest, f.Samples)
			if i+1 >= FanIn && i+1 > len(chosen) && sum >= 3*largest {
				chosen = segments[first:][:i+1]
			}
		}
	}
	if chosen != nil || !hasTooManyParts(segments) {
		return chosen
	}
	return cheapestRun(segments)
}

func hasTooManyParts(segments []*version.SegmentFile) bool {
	idle := version.Where(segments, func(f *version.SegmentFile) bool { return f.Available() })
	slices.SortFunc(idle, bySamples)
	// If a day has hundreds of small seals, holding it to DayParts would rewrite each sample dozens of times.
	return len(idle) > DayParts && version.SamplesOf(idle) <= 200*idle[1].Samples
}

// cheapestRun returns the smallest pair of neighbours, and with it each next one that is no larger than the run so far.
func cheapestRun(segments []*version.SegmentFile) []*version.SegmentFile {
	var first, end int
	sum := int64(math.MaxInt64)
	for i := 1; i < len(segments); i++ {
		if a, b := segments[i-1], segments[i]; a.Available() && b.Available() && a.Samples+b.Samples < sum {
			first, end, sum = i-1, i+1, a.Samples+b.Samples
		}
	}
	joins := func(i int) bool {
		return 0 <= i && i < len(segments) && segments[i].Available() && segments[i].Samples <= sum
	}
	for first < end {
		switch {
		case joins(end):
			sum, end = sum+segments[end].Samples, end+1
		case joins(first - 1):
			sum, first = sum+segments[first-1].Samples, first-1
		default:
			return segments[first:end]
		}
	}
	return nil
}

func bySamples(a, b *version.SegmentFile) int { return cmp.Compare(a.Samples, b.Samples) }

// allButAFewSamples returns what to merge of a finished day, which is left in parts only by a few late samples.
// The segments must be in order of their samples.
func allButAFewSamples(segments []*version.SegmentFile) (chosen []*version.SegmentFile) {
	var smaller int64
	for i, f := range segments {
		if i > 0 && smaller >= f.Samples/256 {
			chosen = segments[:i+1]
		}
		smaller += f.Samples
	}
	return chosen
}

// similarTables returns as many of the newest tables as are worth merging. Tables are
// merged only with their neighbours, so that each holds one range of numbers.
func similarTables(tables []*version.TableFile) (chosen []*version.TableFile) {
	var newer int64
	cursorBytes := 0
	for i, f := range slices.Backward(tables) {
		if !f.Available() {
			break
		}
		count := len(tables) - i
		cursorBytes += f.CursorBytes()
		cheap := f.Size <= version.SmallBytes || cursorBytes > budget.ScanBytes/4 && chosen == nil
		if count >= FanIn && newer >= f.Size || count > 1 && cheap {
			chosen = tables[i:]
		}
		newer += f.Size
	}
	return chosen
}
