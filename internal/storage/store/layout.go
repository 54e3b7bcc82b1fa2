package store

import (
	"cmp"
	"iter"
	"maps"
	"slices"
)

// A layout decides which files are written anew. It has no clock, disk or lock.
//
// A large segment holds one day. So retention unlinks files, an edit rewrites only its own days, a merge
// needs a day of free space, and an old day reads like a recent one. Samples that come for many days at
// once, late or from a restore, cannot be sealed that way: it would take a file for each day at each seal.
// They gather in the shortest period that holds them, and move down to shorter ones when they have grown.
// journal/a-segment-for-each-day.md compares this with other layouts.
type layout struct {
	*contents
	conditions

	groups          []*group // the oldest first
	local           int      // counts the segments that are no stubs
	total, dayBytes int64    // of all segments, and of the largest that holds one day
}

// conditions are what a layout depends on beside the files.
type conditions struct {
	removals removals
	room     int64 // what a job may write
	// finished are the days that are due for their last merge, by their starts.
	finished map[int64]bool
	// scattered says that the writes are spread over many days, as in a restore.
	scattered bool
	// mayDivide is false while a peer of version 2, which copes with few segments, may have to copy them.
	mayDivide bool
}

// A group is the segments that are merged with one another. Stubs and those of provisional mends are left out.
type group struct {
	period
	segments []*segmentFile // those that no job has, the smallest first
	byAge    []*segmentFile // all, the oldest first
	// below counts the samples in the shorter periods within this one.
	below int64
}

func (g *group) add(f *segmentFile) {
	g.byAge = append(g.byAge, f)
	if f.available() {
		g.segments = append(g.segments, f)
	}
}

const (
	// maxSegments bounds the manifest, the open files and the memory of a scan of all time.
	// Beyond it, the smallest days share segments. Stubs do not count.
	maxSegments = 1024
	// A segment of several days stays below one in longShare of the store, which is then all the free space
	// that it takes to rewrite. Once the writes are not scattered, it stays below one in dayShare of a day.
	longShare = 24
	dayShare  = 8
	// Samples count as late while they are below one in lateShare of those that have moved down.
	lateShare = 64
	// smallBytes is a size that costs next to nothing to write again.
	smallBytes = 256 << 10
)

func newLayout(c *contents, now conditions) *layout {
	l := &layout{contents: c, conditions: now}
	groups := make(map[period]*group)
	for _, f := range c.Segments {
		if f.isStub() {
			continue
		}
		l.local++
		at := periodOf(f.Times)
		if groups[at] == nil {
			groups[at] = &group{period: at}
		}
		if f.Provisional <= c.State.Index {
			groups[at].add(f)
		}
		l.total += f.Size
		if at.level == 0 {
			l.dayBytes = max(l.dayBytes, f.Size)
		}
	}
	l.groups = slices.SortedFunc(maps.Values(groups), comparePeriods)
	for _, g := range l.groups {
		slices.SortStableFunc(g.segments, bySamples)
		for level := g.level + 1; level <= topLevel; level++ {
			if above := groups[g.within(level)]; above != nil {
				above.below += samplesOf(g.segments)
			}
		}
	}
	return l
}

func comparePeriods(a, b *group) int {
	return cmp.Or(cmp.Compare(a.start(), b.start()), b.level-a.level)
}

func (l *layout) longBytes() int64 { return max(l.total/longShare, smallBytes) }

// upkeep yields the jobs that keep the files few while writes go on, the most urgent first.
func (l *layout) upkeep(yield func(fileJob) bool) {
	expired := where(l.Segments, func(f *segmentFile) bool { return !f.busy && f.Times.End < l.removals.purged })
	if len(expired) > 0 && !yield(fileJob{kind: expire, segments: expired}) {
		return
	}
	for _, f := range l.Segments {
		if f.available() && f.mayFreeFront() && !yield(fileJob{kind: free, segments: []*segmentFile{f}}) {
			return
		}
	}
	if tables := similarTables(l.Tables); tables != nil && l.fits(filesOf(tables)) &&
		!yield(fileJob{kind: mergeTables, tables: tables}) {
		return
	}
	l.merges(yield)
}

// merges yields those of similar segments.
func (l *layout) merges(yield func(fileJob) bool) {
	for _, g := range l.groups {
		// A merge that left out a segment in the middle of a day would make fragments
		// that reach around those of that one. A scan must decode all such, even for a digest.
		segments := g.byAge
		if g.level > 0 {
			segments = where(g.segments, func(f *segmentFile) bool { return f.Size <= l.longBytes()/fanIn })
		}
		if !l.offer(yield, merge, similar(segments)) {
			return
		}
	}
}

// isMerging reports whether a merge is due, or a job has a segment.
func (l *layout) isMerging() bool {
	for range l.merges {
		return true
	}
	return slices.ContainsFunc(l.Segments, func(f *segmentFile) bool { return f.busy })
}

// A queue has rewrites: jobs that may take long, and that no write depends on.
// Edits can keep any queue filled for ever, so the queues take turns.
type queue int

const (
	segmentPurges queue = iota
	tablePurges
	rearrangements // in the order in which none undoes another
)

// rewrites yields the jobs of a queue, the most urgent first.
func (l *layout) rewrites(q queue) iter.Seq[fileJob] {
	return func(yield func(fileJob) bool) {
		switch q {
		case segmentPurges:
			l.purges(yield)
		case tablePurges:
			l.tablePurges(yield)
		case rearrangements:
			_ = l.splits(yield) && l.lastMerges(yield) && l.stubMerges(yield) && l.packs(yield)
		}
	}
}

// offer yields a job, if there are inputs and there is room for it. It reports whether to go on.
func (l *layout) offer(yield func(fileJob) bool, kind jobKind, inputs []*segmentFile) bool {
	if len(inputs) == 0 || !l.fits(filesOf(inputs)) {
		return true
	}
	j := fileJob{kind: kind, segments: inputs}
	if kind == split {
		j.cuts = cutsOf(timesOf(inputs))
	}
	return yield(j)
}

func (l *layout) fits(inputs []file) bool {
	var bytes int64
	for _, f := range inputs {
		bytes += f.extent.Size
	}
	return bytes <= l.room
}

// maxChecked is how many segments one inspection takes, and so changes the manifest for.
const maxChecked = 64

// purges takes what was deleted, replaced or has expired off the disk.
func (l *layout) purges(yield func(fileJob) bool) {
	replacing := where(l.Segments, func(f *segmentFile) bool { return f.LastReplacement > 0 })
	var unchecked, affected []*segmentFile
	for _, f := range l.Segments {
		if len(replacing) > 0 && replacing[0] == f {
			replacing = replacing[1:]
		}
		_, beingSplit := l.frontJob(f) // which purges it too
		beingSplit = beingSplit && f.Provisional <= l.State.Index
		switch {
		case !f.available() || f.Times.End < l.removals.purged || beingSplit:
		case f.affected || f.Times.Start < l.removals.purged:
			affected = append(affected, f)
		case f.Moved.Pages > 0 && l.removals.hide(f): // it has keys of its front, whose samples no inspection would find
			affected = append(affected, f)
		case l.removals.hide(f) || slices.ContainsFunc(replacing, f.mayBeShadowedBy):
			unchecked = append(unchecked, f)
		}
	}
	// While deletions keep coming, each segment gets its turn.
	byWaiting := func(a, b *segmentFile) int { return cmp.Compare(a.Deleted, b.Deleted) }
	slices.SortStableFunc(affected, byWaiting)
	slices.SortStableFunc(unchecked, byWaiting)
	for _, f := range affected {
		// Little may be left of it, so each new removal is worth a try.
		if f.Size > l.room && f.lackedRoom == l.removals.last {
			continue
		}
		if !yield(fileJob{kind: purge, segments: []*segmentFile{f}}) {
			return
		}
	}
	for some := range slices.Chunk(unchecked, maxChecked) {
		if !yield(fileJob{kind: inspect, segments: some}) {
			return
		}
	}
}

// tablePurges takes the keys of dropped series off the disk.
func (l *layout) tablePurges(yield func(fileJob) bool) {
	for i, f := range l.Tables {
		tables := l.Tables[i : i+1]
		if f.available() && l.Dropped.meets(f.numbers()) && l.fits(filesOf(tables)) &&
			!yield(fileJob{kind: mergeTables, tables: tables}) {
			return
		}
	}
}

// splits moves the samples of long periods to shorter ones.
func (l *layout) splits(yield func(fileJob) bool) bool {
	// Each split leaves small segments. If it outran their merges, they would add up on the disk.
	if !l.mayDivide || !l.scattered && l.isMerging() {
		return true
	}
	// What moves down from a longer period should be there before a shorter one moves on.
	long := slices.SortedStableFunc(slices.Values(l.groups), func(a, b *group) int { return b.level - a.level })
	for _, g := range long {
		if g.level == 0 {
			break
		}
		var segments []*segmentFile
		for _, f := range g.segments {
			switch j, tooLarge := l.frontJob(f); {
			case !tooLarge && f.Size <= l.room:
				segments = append(segments, f)
			case j.kind != "" && !yield(j):
				return false
			}
		}
		size, limit := sizeOf(segments), l.longBytes()
		switch {
		case l.scattered:
		case g.below > lateShare*samplesOf(segments) && (size > smallBytes/4 || !l.isMuchOfItsDays(segments)):
			// These are late samples, which each expiry of a day writes again.
			limit = min(limit, max(l.dayBytes/dayShare, smallBytes/4))
		case g.below > samplesOf(segments): // the end of a restore
			limit = 0
		case l.local < maxSegments*3/4: // or else days that share a segment stay in it
			limit = min(limit, max(l.dayBytes/dayShare, smallBytes))
		}
		if size <= limit {
			continue
		}
		for len(segments) > 1 && sizeOf(segments) > min(l.longBytes(), l.room) {
			segments = segments[1:]
		}
		if !l.offer(yield, split, segments) {
			return false
		}
	}
	return true
}

// isMuchOfItsDays reports whether segments hold more than late samples would, beside the days that they span.
func (l *layout) isMuchOfItsDays(segments []*segmentFile) bool {
	if len(segments) == 0 {
		return false
	}
	var inDays int64
	span := wholeDays(timesOf(segments))
	for _, f := range l.Segments {
		if span.Start <= f.Times.Start && f.Times.End <= span.End && periodOf(f.Times).level == 0 {
			inDays += f.Samples
		}
	}
	return inDays > 0 && inDays <= lateShare*samplesOf(segments)
}

// lastMerges makes each finished day one segment.
func (l *layout) lastMerges(yield func(fileJob) bool) bool {
	for _, g := range slices.Backward(l.groups) {
		if g.level == 0 && l.finished[g.start()] && !l.offer(yield, lastMerge, allButAFewSamples(g.segments)) {
			return false
		}
	}
	return true
}

// packs merges all segments of a period, where that saves a segment most cheaply, while there are too many.
func (l *layout) packs(yield func(fileJob) bool) bool {
	if l.local <= maxSegments {
		return true
	}
	var cheapest []*segmentFile
	cost := func(segments []*segmentFile) int64 { return sizeOf(segments) / int64(len(segments)-1) }
	for level := 1; level <= topLevel && cheapest == nil; level++ {
		for _, g := range l.groupsAt(level) {
			// Splits must not undo it. So the result is well below their limit, and has nothing beneath it.
			mayPack := len(g.segments) > 1 && sizeOf(g.segments) <= l.longBytes()/2 && g.below == 0
			if mayPack && (cheapest == nil || cost(g.segments) < cost(cheapest)) {
				cheapest = g.segments
			}
		}
	}
	return l.offer(yield, pack, cheapest)
}

// groupsAt returns the groups that there would be if those of the lower levels were joined at this one.
func (l *layout) groupsAt(level int) []*group {
	joined := make(map[period]*group)
	for _, g := range l.groups {
		if g.level > level {
			continue
		}
		at := g.within(level)
		if joined[at] == nil {
			joined[at] = &group{period: at}
		}
		joined[at].segments = append(joined[at].segments, g.segments...)
	}
	return slices.SortedFunc(maps.Values(joined), comparePeriods)
}

func (h *handle) available() bool { return !h.busy && !h.damaged.Load() }

func sizeOf(segments []*segmentFile) (bytes int64) {
	for _, f := range segments {
		bytes += f.Size
	}
	return bytes
}

func samplesOf(segments []*segmentFile) (samples int64) {
	for _, f := range segments {
		samples += f.Samples
	}
	return samples
}
