package compact

import (
	"iter"
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/excerpt"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// excerptJobs yields the jobs that carry out a plan, as far as the disk has room that nothing else needs.
// margin is the free space below which it has none.
func (l *Layout) excerptJobs(p *excerpt.Plan, margin int64) iter.Seq[Job] {
	return func(yield func(Job) bool) {
		held := l.ExcerptBytes()
		if len(l.Excerpts)+len(p.Due) == 0 {
			return
		}
		unhindered := l.jobsThatFit(l.Room + held)
		dropped := version.Where(l.Excerpts, func(e *version.Excerpt) bool { return !slices.Contains(p.Kept, e) })
		if l.Room < margin || l.jobsThatFit(l.Room) < unhindered {
			dropped = l.Excerpts
		}
		if len(dropped) > 0 {
			yield(Job{Kind: dropExcerpts, dropped: dropped})
			return
		}
		spare := l.Room
		for f := range l.Files {
			if f.Busy { // its job may have most of its output yet to write
				spare -= f.Extent.Size
			}
		}
		for _, o := range p.Due {
			// With held, a disk that goes on filling gets half as much back after each drop, and not the same again.
			left, kind := spare-o.MaxBytes, laterExcerpt
			if o.IsUrgent {
				kind = urgentExcerpt
			}
			if o.Origin.Available() && left >= 2*margin+held && l.jobsThatFit(left) >= unhindered && !yield(Job{Kind: kind, order: o}) {
				return
			}
		}
	}
}

// jobsThatFit counts the jobs and mends that could start with so much room.
func (l *Layout) jobsThatFit(room int64) (count int) {
	supposed := *l
	supposed.Room = room
	for _, jobs := range []iter.Seq[Job]{
		supposed.upkeep, supposed.Rewrites(SegmentPurges), supposed.Rewrites(tablePurges), supposed.Rewrites(Rearrangements),
	} {
		count += len(slices.Collect(jobs))
	}
	for f := range l.Files {
		if f.Damaged.Load() && f.Extent.Size <= room {
			count++
		}
	}
	return count
}
