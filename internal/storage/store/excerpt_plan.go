package store

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

const (
	// A subject is copied if it has at most one series in subjectShare. Its series may have far more
	// samples than the others, but all excerpts of a file together take at most one in excerptShare of its size.
	subjectShare, excerptShare = 8, 3
	// excerptSlack is allowed beyond either.
	excerptSlack = 16 << 10
)

// An excerptPlan says which excerpts a store should have. It has no clock, disk or lock.
type excerptPlan struct {
	*version.Contents
	subjects []*version.Subject // the first has the best claim to a file's room
	present  int64              // the time of the newest sample that is not in the future

	kept []*version.Excerpt
	due  []*excerptOrder // the most urgent first
}

// An excerptOrder describes one that is to be written.
type excerptOrder struct {
	subject *version.Subject
	origin  version.File
	// One of these is the origin.
	table   *version.TableFile
	segment *version.SegmentFile

	form     version.ExcerptForm
	cuts     []int64
	maxBytes int64
	// isUrgent says that a night may be reading the origin now, and that the excerpt is quick to make.
	isUrgent bool
}

func planExcerpts(c *version.Contents, subjects []*version.Subject, now time.Time) *excerptPlan {
	p := &excerptPlan{Contents: c, subjects: subjects, present: min(now.UnixMilli(), version.TimesOf(c.Segments).End)}
	if len(subjects) == 0 {
		return p
	}
	for _, f := range c.Tables {
		p.planFile(f.File(), func(o *excerptOrder) bool {
			o.table, o.form, o.isUrgent = f, version.FullCopy, true
			return true
		})
	}
	newestFirst := func(a, b *version.SegmentFile) int { return cmp.Compare(b.Times.End, a.Times.End) }
	for _, f := range slices.SortedStableFunc(slices.Values(version.Where(c.Segments, (*version.SegmentFile).IsLocal)), newestFirst) {
		p.planFile(f.File(), func(o *excerptOrder) bool { return p.describeSegment(f, o) })
	}
	return p
}

// followsClock reports whether time alone may make more due, as it does for samples of the future.
func (p *excerptPlan) followsClock() bool {
	return len(p.subjects) > 0 && p.present < version.TimesOf(p.Segments).End
}

// planFile shares out a file's room. describe completes an order, and reports whether its subject needs the file at all.
// An excerpt that could be better stays until the new one takes its place.
func (p *excerptPlan) planFile(f version.File, describe func(*excerptOrder) bool) {
	room := f.Extent.Size/excerptShare + excerptSlack
	for _, s := range p.subjects {
		order := &excerptOrder{subject: s, origin: f, maxBytes: room}
		if !describe(order) {
			continue
		}
		if e := p.ExcerptOf(f.Number, s); e != nil && e.Bytes() <= room {
			if p.kept, room = append(p.kept, e), room-e.Bytes(); order.isMetBy(e) {
				continue
			}
		}
		if order.form != version.TooLarge {
			p.due = append(p.due, order)
		}
	}
}

func (p *excerptPlan) describeSegment(f *version.SegmentFile, o *excerptOrder) (isRead bool) {
	if o.cuts, isRead = o.subject.CutsIn(f.Times, p.present); !isRead {
		return false
	}
	share, isKnown := p.shareOf(o.subject)
	fits := func(bytes int64) bool { return isKnown && o.allows(share*float64(bytes)) }
	switch o.segment = f; {
	case fits(f.Size):
		o.form, o.isUrgent = version.FullCopy, f.Times.End > p.present-chunk.Window
	case len(o.cuts) > 0 && fits(2*f.Fragments*segment.RowBytes):
		o.form = version.Summaries
	}
	return true
}

// shareOf returns the subject's part of the series, in the tables that have been searched for it.
func (p *excerptPlan) shareOf(s *version.Subject) (_ float64, isKnown bool) {
	var its, all int64
	for _, f := range p.Tables {
		if e := p.ExcerptOf(f.Number, s); e != nil {
			its, all = its+e.Series, all+f.Len()
		}
	}
	return float64(its) / float64(max(all, 1)), all > 0
}

// allows reports whether the excerpt is worth trying, given its size if all series were alike.
func (o *excerptOrder) allows(bytes float64) bool {
	return int64(bytes) <= min(o.maxBytes, o.origin.Extent.Size/subjectShare+excerptSlack)
}

func (o *excerptOrder) isMetBy(e *version.Excerpt) bool {
	if e.Form < o.form && o.maxBytes > e.MaxBytes {
		return false
	}
	return !slices.ContainsFunc(o.cuts, func(t int64) bool { return !slices.Contains(e.Cuts, t) })
}

// ExcerptsDue returns how many excerpts have yet to be written.
func (s *Store) ExcerptsDue() int {
	v := s.versions.Current()
	return len(planExcerpts(&v.Contents, v.Subjects, time.Now()).due)
}

// excerptJobs yields the jobs that carry out a plan, as far as the disk has room that nothing else needs.
// margin is the free space below which it has none.
func (l *layout) excerptJobs(p *excerptPlan, margin int64) iter.Seq[fileJob] {
	return func(yield func(fileJob) bool) {
		held := l.ExcerptBytes()
		if len(l.Excerpts)+len(p.due) == 0 {
			return
		}
		unhindered := l.jobsThatFit(l.room + held)
		dropped := version.Where(l.Excerpts, func(e *version.Excerpt) bool { return !slices.Contains(p.kept, e) })
		if l.room < margin || l.jobsThatFit(l.room) < unhindered {
			dropped = l.Excerpts
		}
		if len(dropped) > 0 {
			yield(fileJob{kind: dropExcerpts, dropped: dropped})
			return
		}
		spare := l.room
		for f := range l.Files {
			if f.Busy { // its job may have most of its output yet to write
				spare -= f.Extent.Size
			}
		}
		for _, o := range p.due {
			// With held, a disk that goes on filling gets half as much back after each drop, and not the same again.
			left, kind := spare-o.maxBytes, laterExcerpt
			if o.isUrgent {
				kind = urgentExcerpt
			}
			if o.origin.Available() && left >= 2*margin+held && l.jobsThatFit(left) >= unhindered && !yield(fileJob{kind: kind, order: o}) {
				return
			}
		}
	}
}

// jobsThatFit counts the jobs and mends that could start with so much room.
func (l *layout) jobsThatFit(room int64) (count int) {
	supposed := *l
	supposed.room = room
	for _, jobs := range []iter.Seq[fileJob]{
		supposed.upkeep, supposed.rewrites(segmentPurges), supposed.rewrites(tablePurges), supposed.rewrites(rearrangements),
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
