package compact

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A Layout decides which files are written anew. It has no clock, disk or lock.
//
// A large segment holds one day. So retention unlinks files, an edit rewrites only its own days, a merge
// needs a day of free space, and an old day reads like a recent one. Samples that come for many days at
// once, late or from a restore, cannot be sealed that way: it would take a file for each day at each seal.
// They gather in the shortest period that holds them, and move down to shorter ones when they have grown.
// journal/a-segment-for-each-day.md compares this with other layouts.
type Layout struct {
	*version.Contents
	Conditions

	groups          []*group // the oldest first
	local           int      // counts the segments that are no stubs
	total, dayBytes int64    // of all segments, and of the largest that holds one day
}

// Conditions are what a layout depends on beside the files.
type Conditions struct {
	Removals version.Removals
	Room     int64 // what a job may write
	// finished are the days that are due for their last merge, by their starts.
	finished map[int64]bool
	// scattered says that the writes are spread over many days, as in a restore.
	scattered bool
	// MayDivide is false while a peer of version 2, which copes with few segments, may have to copy them.
	MayDivide bool
}

// A group is the segments that are merged with one another. Stubs and those of provisional mends are left out.
type group struct {
	version.Period
	segments []*version.SegmentFile // those that no job has, the smallest first
	byAge    []*version.SegmentFile // all, the oldest first
	// below counts the samples in the shorter periods within this one.
	below int64
}

func (g *group) add(f *version.SegmentFile) {
	g.byAge = append(g.byAge, f)
	if f.Available() {
		g.segments = append(g.segments, f)
	}
}

const (
	// MaxSegments bounds the manifest, the open files and the memory of a scan of all time.
	// Beyond it, the smallest days share segments. Stubs do not count.
	MaxSegments = 1024
	// Once the writes are not scattered, a segment of several days stays below one in dayShare of a day.
	dayShare = 8
	// Samples count as late while they are below one in lateShare of those that have moved down.
	lateShare = 64
)

// NewLayout returns the layout of some contents under the present conditions.
func NewLayout(c *version.Contents, now Conditions) *Layout {
	l := &Layout{Contents: c, Conditions: now}
	groups := make(map[version.Period]*group)
	for _, f := range c.Segments {
		if f.IsStub() {
			continue
		}
		l.local++
		at := version.PeriodOf(f.Times)
		if groups[at] == nil {
			groups[at] = &group{Period: at}
		}
		if f.Provisional <= c.State.Index {
			groups[at].add(f)
		}
		l.total += f.Size
		if at.Level == 0 {
			l.dayBytes = max(l.dayBytes, f.Size)
		}
	}
	l.groups = slices.SortedFunc(maps.Values(groups), comparePeriods)
	for _, g := range l.groups {
		slices.SortStableFunc(g.segments, bySamples)
		for level := g.Level + 1; level <= version.TopLevel; level++ {
			if above := groups[g.Within(level)]; above != nil {
				above.below += version.SamplesOf(g.segments)
			}
		}
	}
	return l
}

func comparePeriods(a, b *group) int {
	return cmp.Or(cmp.Compare(a.Start(), b.Start()), b.Level-a.Level)
}

func (l *Layout) longBytes() int64 { return version.LongBytesOf(l.total) }

// upkeep yields the jobs that keep the files few while writes go on, the most urgent first.
func (l *Layout) upkeep(yield func(Job) bool) {
	expired := version.Where(l.Segments, func(f *version.SegmentFile) bool { return !f.Busy && f.Times.End < l.Removals.Purged })
	if len(expired) > 0 && !yield(Job{Kind: expire, Segments: expired}) {
		return
	}
	for _, f := range l.Segments {
		if f.Available() && f.MayFreeFront() && !yield(Job{Kind: free, Segments: []*version.SegmentFile{f}}) {
			return
		}
	}
	if tables := similarTables(l.Tables); tables != nil && l.fits(version.FilesOf(tables)) &&
		!yield(Job{Kind: mergeTables, tables: tables}) {
		return
	}
	l.merges(yield)
}

// merges yields those of similar segments.
func (l *Layout) merges(yield func(Job) bool) {
	for _, g := range l.groups {
		// A merge that left out a segment in the middle of a day would make fragments
		// that reach around those of that one. A scan must decode all such, even for a digest.
		segments := g.byAge
		if g.Level > 0 {
			segments = version.Where(g.segments, func(f *version.SegmentFile) bool { return f.Size <= l.longBytes()/FanIn })
		}
		if !l.offer(yield, Merge, Similar(segments)) {
			return
		}
	}
}

// isMerging reports whether a merge is due, or a job has a segment.
func (l *Layout) isMerging() bool {
	for range l.merges {
		return true
	}
	return slices.ContainsFunc(l.Segments, func(f *version.SegmentFile) bool { return f.Busy })
}

// A Queue has rewrites: jobs that may take long, and that no write depends on.
// Edits can keep any queue filled for ever, so the queues take turns.
type Queue int

// These are the queues.
const (
	SegmentPurges Queue = iota
	tablePurges
	Rearrangements // in the order in which none undoes another
)

// Rewrites yields the jobs of a queue, the most urgent first.
func (l *Layout) Rewrites(q Queue) iter.Seq[Job] {
	return func(yield func(Job) bool) {
		switch q {
		case SegmentPurges:
			l.purges(yield)
		case tablePurges:
			l.tablePurges(yield)
		case Rearrangements:
			_ = l.splits(yield) && l.lastMerges(yield) && l.stubMerges(yield) && l.packs(yield)
		}
	}
}

// offer yields a job, if there are inputs and there is room for it. It reports whether to go on.
func (l *Layout) offer(yield func(Job) bool, kind Kind, inputs []*version.SegmentFile) bool {
	if len(inputs) == 0 || !l.fits(version.FilesOf(inputs)) {
		return true
	}
	j := Job{Kind: kind, Segments: inputs}
	if kind == split {
		j.cuts = CutsOf(version.TimesOf(inputs))
	}
	return yield(j)
}

func (l *Layout) fits(inputs []version.File) bool {
	var bytes int64
	for _, f := range inputs {
		bytes += f.Extent.Size
	}
	return bytes <= l.Room
}

// maxChecked is how many segments one inspection takes, and so changes the manifest for.
const maxChecked = 64

// purges takes what was deleted, replaced or has expired off the disk.
func (l *Layout) purges(yield func(Job) bool) {
	replacing := version.Where(l.Segments, func(f *version.SegmentFile) bool { return f.LastReplacement > 0 })
	var unchecked, affected []*version.SegmentFile
	for _, f := range l.Segments {
		if len(replacing) > 0 && replacing[0] == f {
			replacing = replacing[1:]
		}
		_, beingSplit := l.frontJob(f) // which purges it too
		beingSplit = beingSplit && f.Provisional <= l.State.Index
		switch {
		case !f.Available() || f.Times.End < l.Removals.Purged || beingSplit:
		case f.Affected || f.Times.Start < l.Removals.Purged:
			affected = append(affected, f)
		case f.Moved.Pages > 0 && l.Removals.Hide(f): // it has keys of its front, whose samples no inspection would find
			affected = append(affected, f)
		case l.Removals.Hide(f) || slices.ContainsFunc(replacing, f.MayBeShadowedBy):
			unchecked = append(unchecked, f)
		}
	}
	// While deletions keep coming, each segment gets its turn.
	byWaiting := func(a, b *version.SegmentFile) int { return cmp.Compare(a.Deleted, b.Deleted) }
	slices.SortStableFunc(affected, byWaiting)
	slices.SortStableFunc(unchecked, byWaiting)
	for _, f := range affected {
		// Little may be left of it, so each new removal is worth a try.
		if f.Size > l.Room && f.LackedRoom == l.Removals.Last {
			continue
		}
		if !yield(Job{Kind: Purge, Segments: []*version.SegmentFile{f}}) {
			return
		}
	}
	for some := range slices.Chunk(unchecked, maxChecked) {
		if !yield(Job{Kind: inspect, Segments: some}) {
			return
		}
	}
}

// tablePurges takes the keys of dropped series off the disk.
func (l *Layout) tablePurges(yield func(Job) bool) {
	for i, f := range l.Tables {
		tables := l.Tables[i : i+1]
		if f.Available() && l.Dropped.Meets(f.NumberRange()) && l.fits(version.FilesOf(tables)) &&
			!yield(Job{Kind: mergeTables, tables: tables}) {
			return
		}
	}
}

// splits moves the samples of long periods to shorter ones.
func (l *Layout) splits(yield func(Job) bool) bool {
	// Each split leaves small segments. If it outran their merges, they would add up on the disk.
	if !l.MayDivide || !l.scattered && l.isMerging() {
		return true
	}
	// What moves down from a longer period should be there before a shorter one moves on.
	long := slices.SortedStableFunc(slices.Values(l.groups), func(a, b *group) int { return b.Level - a.Level })
	for _, g := range long {
		if g.Level == 0 {
			break
		}
		var segments []*version.SegmentFile
		for _, f := range g.segments {
			switch j, tooLarge := l.frontJob(f); {
			case !tooLarge && f.Size <= l.Room:
				segments = append(segments, f)
			case j.Kind != "" && !yield(j):
				return false
			}
		}
		size, limit := version.SizeOf(segments), l.longBytes()
		switch {
		case l.scattered:
		case g.below > lateShare*version.SamplesOf(segments) && (size > version.SmallBytes/4 || !l.isMuchOfItsDays(segments)):
			// These are late samples, which each expiry of a day writes again.
			limit = min(limit, max(l.dayBytes/dayShare, version.SmallBytes/4))
		case g.below > version.SamplesOf(segments): // the end of a restore
			limit = 0
		case l.local < MaxSegments*3/4: // or else days that share a segment stay in it
			limit = min(limit, max(l.dayBytes/dayShare, version.SmallBytes))
		}
		if size <= limit {
			continue
		}
		for len(segments) > 1 && version.SizeOf(segments) > min(l.longBytes(), l.Room) {
			segments = segments[1:]
		}
		if !l.offer(yield, split, segments) {
			return false
		}
	}
	return true
}

// isMuchOfItsDays reports whether segments hold more than late samples would, beside the days that they span.
func (l *Layout) isMuchOfItsDays(segments []*version.SegmentFile) bool {
	if len(segments) == 0 {
		return false
	}
	var inDays int64
	span := version.WholeDays(version.TimesOf(segments))
	for _, f := range l.Segments {
		if span.Start <= f.Times.Start && f.Times.End <= span.End && version.PeriodOf(f.Times).Level == 0 {
			inDays += f.Samples
		}
	}
	return inDays > 0 && inDays <= lateShare*version.SamplesOf(segments)
}

// lastMerges makes each finished day one segment.
func (l *Layout) lastMerges(yield func(Job) bool) bool {
	for _, g := range slices.Backward(l.groups) {
		if g.Level == 0 && l.finished[g.Start()] && !l.offer(yield, LastMerge, allButAFewSamples(g.segments)) {
			return false
		}
	}
	return true
}

// packs merges all segments of a period, where that saves a segment most cheaply, while there are too many.
func (l *Layout) packs(yield func(Job) bool) bool {
	if l.local <= MaxSegments {
		return true
	}
	var cheapest []*version.SegmentFile
	cost := func(segments []*version.SegmentFile) int64 { return version.SizeOf(segments) / int64(len(segments)-1) }
	for level := 1; level <= version.TopLevel && cheapest == nil; level++ {
		for _, g := range l.groupsAt(level) {
			// Splits must not undo it. So the result is well below their limit, and has nothing beneath it.
			mayPack := len(g.segments) > 1 && version.SizeOf(g.segments) <= l.longBytes()/2 && g.below == 0
			if mayPack && (cheapest == nil || cost(g.segments) < cost(cheapest)) {
				cheapest = g.segments
			}
		}
	}
	return l.offer(yield, pack, cheapest)
}

// groupsAt returns the groups that there would be if those of the lower levels were joined at this one.
func (l *Layout) groupsAt(level int) []*group {
	joined := make(map[version.Period]*group)
	for _, g := range l.groups {
		if g.Level > level {
			continue
		}
		at := g.Within(level)
		if joined[at] == nil {
			joined[at] = &group{Period: at}
		}
		joined[at].segments = append(joined[at].segments, g.segments...)
	}
	return slices.SortedFunc(maps.Values(joined), comparePeriods)
}
