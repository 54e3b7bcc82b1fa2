package store

import "slices"

const (
	// fanIn is how many files of a size wait to be merged. Fewer would write
	// each sample more often, and more would slow the export of the current day.
	fanIn = 4
	// dayParts is how many segments the current day may have. The nightly export starts
	// before they are merged, and pays a read in each of them for each series.
	dayParts = 5
)

// similar returns as many of the smallest segments as are worth merging: those in which the
// largest is not most of the work. The segments must be in order of their samples.
func similar(segments []*segmentFile) (chosen []*segmentFile) {
	var smaller int64
	for i, f := range segments {
		if i+1 >= fanIn && smaller >= 2*f.Samples {
			chosen = segments[:i+1]
		}
		smaller += f.Samples
	}
	// If a day has hundreds of small seals, holding it to dayParts would rewrite each sample dozens of times.
	if chosen != nil || len(segments) <= dayParts || smaller > 200*segments[1].Samples {
		return chosen
	}
	n := 2
	for smaller = segments[0].Samples + segments[1].Samples; n < len(segments) && smaller >= segments[n].Samples; n++ {
		smaller += segments[n].Samples
	}
	return segments[:n]
}

// allButAFewSamples is similar for a finished day, which is left in parts only by a few late samples.
func allButAFewSamples(segments []*segmentFile) (chosen []*segmentFile) {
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
func similarTables(tables []*tableFile) (chosen []*tableFile) {
	var newer int64
	cursorBytes := 0
	for i, f := range slices.Backward(tables) {
		if !f.available() {
			break
		}
		count := len(tables) - i
		cursorBytes += f.CursorBytes()
		cheap := f.Size <= smallBytes || cursorBytes > ScanBytes/4 && chosen == nil
		if count >= fanIn && newer >= f.Size || count > 1 && cheap {
			chosen = tables[i:]
		}
		newer += f.Size
	}
	return chosen
}
