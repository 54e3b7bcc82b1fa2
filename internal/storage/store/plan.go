package store

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
)

// Segments tend towards one for each day that has much data. So a day's export
// reads one file from end to end however many days there are, a finished day is
// not written again, and retention deletes whole files.

// plan yields the jobs that are due in v, the most urgent first. It runs under s.mu.
func (s *Store) plan(v *view) iter.Seq[job] {
	c, r := &v.contents, s.removalsLocked(v)
	purge := func(f *segmentFile) job {
		return job{"purge", []*handle{f.handle}, func() error { return s.purge(c, r, f) }}
	}
	merge := func(inputs []*segmentFile) job {
		j := job{verb: "merge", run: func() error { return s.mergeSegments(c, r, inputs) }}
		for _, f := range inputs {
			j.inputs = append(j.inputs, f.handle)
		}
		return j
	}
	mergeTables := func(inputs []*tableFile) job {
		j := job{verb: "merge", run: func() error { return s.mergeTables(c, inputs) }}
		for _, f := range inputs {
			j.inputs = append(j.inputs, f.handle)
		}
		return j
	}
	return func(yield func(job) bool) {
		for _, f := range c.Segments {
			if f.Times.End < r.purged && !yield(purge(f)) {
				return
			}
		}
		if inputs := similarTables(c.Tables); inputs != nil && !yield(mergeTables(inputs)) {
			return
		}
		byDay := make(map[int64][]*segmentFile)
		for _, f := range available(c.Segments) {
			byDay[f.day()] = append(byDay[f.day()], f)
		}
		for _, day := range slices.Sorted(maps.Keys(byDay)) {
			// A day's last samples may be in a memtable that is being sealed. It is merged once, with them.
			finished := s.isFinishedLocked(day) && len(v.frozen) == 0
			if inputs := similar(byDay[day], finished); inputs != nil && !yield(merge(inputs)) {
				return
			}
		}
		if exceeds(c.Segments, softLimit) && s.jobs.merges == 0 {
			if inputs := cheapestNeighbours(available(c.Segments)); inputs != nil && !yield(merge(inputs)) {
				return
			}
		}
		for _, f := range available(c.Segments) {
			if (r.mayAffect(f) || c.overriders(f) != nil) && !yield(purge(f)) {
				return
			}
		}
		for i, f := range c.Tables {
			if f.available() && c.Dropped.meets(f.numbers()) && !yield(mergeTables(c.Tables[i:i+1])) {
				return
			}
		}
	}
}

func (h *handle) available() bool { return !h.busy && !h.damaged.Load() }

func available(segments []*segmentFile) []*segmentFile {
	return where(segments, func(f *segmentFile) bool { return f.available() })
}

// removals are the deletions and the purge that jobs may carry out: those up to an index.
type removals struct {
	index      uint64
	tombstones []*tombstone
	purged     int64
}

// removalsLocked returns the durable ones. On a full disk no more can become durable, so it returns
// all. Replaying the commands before them then meets fewer conflicts, but ends in the same state.
func (s *Store) removalsLocked(v *view) removals {
	if s.jobs.diskFull && len(v.frozen) > 0 {
		end := v.frozen[len(v.frozen)-1].end
		return removals{end.Index, v.tombstones(), end.Purged}
	}
	return removals{v.State.Index, v.Tombstones, v.State.Purged}
}

// mayAffect reports whether f may hold samples that have been removed.
func (r removals) mayAffect(f *segmentFile) bool {
	return f.Times.Start < r.purged || slices.ContainsFunc(r.tombstones, func(t *tombstone) bool { return t.hides(f) })
}

// sealCuts returns the times at which the segments of a memtable with these days start, apart
// from the first. A day with over a quarter of the samples gets a segment of its own.
func sealCuts(days *dayCounts) (cuts []int64) {
	for _, day := range days.above(4) {
		cuts = append(cuts, day, day+chunk.Window)
	}
	return slices.Compact(cuts)
}

// A scan of all time holds a cursor for each segment, so they are bounded in
// number and in the memory of their cursors. These are percentages of the bound.
const (
	softLimit = 75  // past which segments of different days are merged
	hardLimit = 100 // past which sealing waits for that
)

func exceeds(segments []*segmentFile, percent int) bool {
	const maxSegments, maxCursorBytes = 60, ScanBytes / 2
	bytes := 0
	for _, f := range segments {
		bytes += f.CursorBytes()
	}
	return len(segments) > maxSegments*percent/100 || bytes > maxCursorBytes*percent/100
}

const (
	// fanIn is how many files of a size wait to be merged. Fewer would write
	// each sample more often, and more would slow the export of the current day.
	fanIn = 4
	// dayParts is how many segments the current day may have. The nightly export starts
	// before they are merged, and pays a read in each of them for each series.
	dayParts = 5
	// manyDays stands for the day of a segment that has several.
	manyDays = math.MinInt64
)

func (f *segmentFile) day() int64 {
	if day := chunk.WindowStart(f.Times.Start); day == chunk.WindowStart(f.Times.End) {
		return day
	}
	return manyDays
}

// similar returns as many of the smallest segments as are worth merging: those in which the
// largest is not most of the work. A finished day is left in parts only by a few late samples.
func similar(segments []*segmentFile, finished bool) (chosen []*segmentFile) {
	slices.SortStableFunc(segments, func(a, b *segmentFile) int { return cmp.Compare(a.Samples, b.Samples) })
	var smaller int64
	for i, f := range segments {
		if i+1 >= fanIn && smaller >= 2*f.Samples || finished && i > 0 && smaller >= f.Samples/256 {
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

// cheapestNeighbours returns a few segments that follow one another in time.
func cheapestNeighbours(segments []*segmentFile) (chosen []*segmentFile) {
	// The newest are the smallest, but merging them frees a place only until the next seal.
	if len(segments) > 4*fanIn {
		segments = segments[:len(segments)-2*fanIn]
	}
	slices.SortStableFunc(segments, func(a, b *segmentFile) int {
		return cmp.Compare(a.Times.Start+a.Times.End, b.Times.Start+b.Times.End)
	})
	least, n := int64(math.MaxInt64), min(max(len(segments)/2, 2), fanIn)
	for i := 0; i+n <= len(segments); i++ {
		var size int64
		for _, f := range segments[i : i+n] {
			size += f.Size
		}
		if size < least {
			chosen, least = segments[i:i+n], size
		}
	}
	return chosen
}

// similarTables returns as many of the newest tables as are worth merging. Tables are
// merged only with their neighbours, so that each holds one range of numbers.
func similarTables(tables []*tableFile) (chosen []*tableFile) {
	const smallBytes = 256 << 10 // writing a table of this size again costs next to nothing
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
