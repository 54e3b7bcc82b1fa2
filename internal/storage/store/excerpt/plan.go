package excerpt

import (
	"cmp"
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

	// An edge covers at most a subjectShare of its segment's time, and edgeSlack for a look-back. With its
	// rows it takes at most an edgeShare of the segment's size. It is kept until its segment ended edgeLife ago.
	edgeSlack, edgeLife = 30 * time.Minute, 30 * time.Hour
	edgeShare           = 6
)

// A Plan says which excerpts a store should have. It has no clock, disk or lock.
type Plan struct {
	*version.Contents
	subjects []*version.Subject // the first has the best claim to a file's room
	present  int64              // the time of the newest sample that is not in the future

	Kept []*version.Excerpt
	Due  []*Order // the most urgent first
}

// An Order describes one that is to be written.
type Order struct {
	subject *version.Subject
	Origin  version.File
	// One of these is the origin.
	table   *version.TableFile
	segment *version.SegmentFile
	// former, if set, is the excerpt that the new one replaces.
	former *version.Excerpt

	form     version.ExcerptForm
	cuts     []int64
	MaxBytes int64
	// IsUrgent says that a night may be reading the origin now, and that the excerpt is quick to make.
	IsUrgent bool
}

// NewPlan returns the plan for some contents and subjects at a moment.
func NewPlan(c *version.Contents, subjects []*version.Subject, now time.Time) *Plan {
	p := &Plan{Contents: c, subjects: subjects, present: min(now.UnixMilli(), version.TimesOf(c.Segments).End)}
	if len(subjects) == 0 {
		return p
	}
	for _, f := range c.Tables {
		p.planFile(f.File(), func(o *Order) bool {
			o.table, o.form, o.IsUrgent = f, version.FullCopy, true
			return o.subject.EdgeOf == nil
		})
	}
	newestFirst := func(a, b *version.SegmentFile) int { return cmp.Compare(b.Times.End, a.Times.End) }
	for _, f := range slices.SortedStableFunc(slices.Values(version.Where(c.Segments, (*version.SegmentFile).IsLocal)), newestFirst) {
		p.planFile(f.File(), func(o *Order) bool { return p.describeSegment(f, o) })
	}
	return p
}

// FollowsClock reports whether time alone may make more due, as it does for samples of the future.
func (p *Plan) FollowsClock() bool {
	return len(p.subjects) > 0 && p.present < version.TimesOf(p.Segments).End
}

// planFile shares out a file's room. describe completes an order, and reports whether its subject needs the file at all.
// An excerpt that could be better stays until the new one takes its place.
func (p *Plan) planFile(f version.File, describe func(*Order) bool) {
	room := f.Extent.Size/excerptShare + excerptSlack
	for _, s := range p.subjects {
		order := &Order{subject: s, Origin: f, MaxBytes: room}
		if !describe(order) {
			continue
		}
		if e := p.ExcerptOf(f.Number, s); e != nil && e.Bytes() <= room {
			if p.Kept, room = append(p.Kept, e), room-e.Bytes(); order.isMetBy(e) {
				continue
			}
			order.former = e
		}
		if order.form != version.TooLarge {
			p.Due = append(p.Due, order)
		}
	}
}

func (p *Plan) describeSegment(f *version.SegmentFile, o *Order) (isRead bool) {
	if o.cuts, isRead = o.subject.CutsIn(f.Times, p.present); !isRead {
		return false
	}
	share, isKnown := p.shareOf(cmp.Or(o.subject.EdgeOf, o.subject))
	fits := func(bytes int64) bool { return isKnown && o.allows(share*float64(bytes)) }
	switch o.segment = f; {
	case o.subject.EdgeOf != nil:
		return isKnown && !fits(f.Size) && p.describeEdge(f, o)
	case fits(f.Size):
		o.form, o.IsUrgent = version.FullCopy, f.Times.End > p.present-chunk.Window
	case len(o.cuts) > 0 && fits(2*f.Fragments*segment.RowBytes):
		o.form = version.Summaries
	}
	return true
}

// describeEdge completes an order for the end of a merged day, from the first cut near that end on.
//
// A local day east of Greenwich begins in the last hours of the day before. A job of too many series for a full copy
// would read that whole day, and trim each of its chunks, to keep a 24th. So those hours alone are copied, for one night.
func (p *Plan) describeEdge(f *version.SegmentFile, o *Order) bool {
	length := f.Times.End - f.Times.Start
	i, _ := slices.BinarySearch(o.cuts, f.Times.End-length/subjectShare-edgeSlack.Milliseconds())
	if i == len(o.cuts) || !version.IsOfOneDay(f) || length < chunk.Window/2 || f.Times.End < p.present-edgeLife.Milliseconds() {
		return false
	}
	o.form, o.cuts = version.Edge, o.cuts[i:]
	o.MaxBytes = min(o.MaxBytes, f.Size/edgeShare+excerptSlack)
	return true
}

// shareOf returns the subject's part of the series, in the tables that have been searched for it.
func (p *Plan) shareOf(s *version.Subject) (_ float64, isKnown bool) {
	var its, all int64
	for _, f := range p.Tables {
		if e := p.ExcerptOf(f.Number, s); e != nil {
			its, all = its+e.Series, all+f.Len()
		}
	}
	return float64(its) / float64(max(all, 1)), all > 0
}

// allows reports whether the excerpt is worth trying, given its size if all series were alike.
func (o *Order) allows(bytes float64) bool {
	return int64(bytes) <= min(o.MaxBytes, o.Origin.Extent.Size/subjectShare+excerptSlack)
}

func (o *Order) isMetBy(e *version.Excerpt) bool {
	if e.Form < o.form && o.MaxBytes > e.MaxBytes {
		return false
	}
	return !slices.ContainsFunc(o.cuts, func(t int64) bool { return !slices.Contains(e.Cuts, t) })
}
