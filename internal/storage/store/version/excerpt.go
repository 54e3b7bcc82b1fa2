package version

import (
	"errors"
	"slices"
	"strings"
	"time"

	zones "kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/daily"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
)

// An Excerpt has what one table or segment, its origin, holds of a daily job's series. Those are scattered,
// so the job would read thirty times their size from the origin. It reads the excerpt in the origin's place.
//
// An excerpt is a function of its origin's bytes alone: it has the deleted and replaced samples too. So whatever
// applies to the origin applies to it, and it can never be out of date. It leaves the manifest in the commit
// that takes its origin out. Nothing else depends on it: it is dropped when it is damaged or its room
// is needed, and no merge, mend, snapshot or comparison of replicas reads it.
type Excerpt struct {
	Origin  int64  // the file's number
	Subject string // its name
	Form    ExcerptForm
	// MaxBytes is the room that it was given. With more, it might have had a greater Form.
	MaxBytes int64

	// Series counts those of the subject in a table, whatever the Form.
	Series int64      `json:",omitzero"`
	Table  *TableFile `json:",omitzero"`

	// No fragment of a segment's excerpt has samples both before one of Cuts and from it on.
	Cuts []int64 `json:",omitempty"`
	// Parts hold consecutive stretches of time. There are none if the segment has none of the series.
	Parts []*ExcerptPart `json:",omitempty"`
}

// An ExcerptForm says how much an excerpt has. Up to FullCopy, a greater one serves more scans. A release reads only the
// forms that it knows, and keeps the form when it rewrites a manifest, whereas it drops a field that it does not know.
// So whatever changes the meaning of an excerpt's files must be a new form.
type ExcerptForm int

const (
	// TooLarge has nothing. It only keeps the excerpt from being tried again.
	TooLarge ExcerptForm = iota
	// Summaries has pages without chunks, for series that are too many to copy.
	// A witness or a tally then need not decode the chunks that the job's midnight cuts.
	Summaries
	// FullCopy has the series' samples.
	FullCopy
	// Edge has their samples from the first of Cuts on, and serves only scans that need no earlier ones.
	Edge
)

// An ExcerptPart is one file of a segment's excerpt.
type ExcerptPart struct {
	Record
	segment.Info
}

// Files returns its table or its parts.
func (e *Excerpt) Files() (files []File) {
	if e.Table != nil {
		files = append(files, File{&e.Table.Record, ExcerptSuffix, e.Table.Extent, 0, false})
	}
	for _, p := range e.Parts {
		files = append(files, File{&p.Record, ExcerptSuffix, p.Extent, 0, false})
	}
	return files
}

// Bytes returns its size on disk.
func (e *Excerpt) Bytes() (bytes int64) {
	for _, f := range e.Files() {
		bytes += f.Extent.Size
	}
	return bytes
}

func (e *Excerpt) isDamaged() bool {
	return slices.ContainsFunc(e.Files(), func(f File) bool { return f.Damaged.Load() })
}

// EdgeSuffix ends the name of a subject that has only edges.
const EdgeSuffix = " edge"

// isMislabelled reports whether e is an edge that the seventh release stored as a full copy, with its start in a field
// that other releases drop. It serves no scan, and no new manifest has it, so that release finds none without its start.
func (e *Excerpt) isMislabelled() bool {
	return e.Form == FullCopy && strings.HasSuffix(e.Subject, EdgeSuffix)
}

// ExcerptOf returns a file's sound excerpt for a subject, or nil.
func (c *Contents) ExcerptOf(origin int64, s *Subject) *Excerpt {
	for _, e := range c.Excerpts {
		if e.Origin == origin && e.Subject == s.Name && !e.isDamaged() && !e.isMislabelled() {
			return e
		}
	}
	return nil
}

// ExcerptBytes returns the size of all excerpts on disk.
func (c *Contents) ExcerptBytes() (bytes int64) {
	for _, e := range c.Excerpts {
		bytes += e.Bytes()
	}
	return bytes
}

// FilesAndExcerpts yields all files, and then those of their excerpts.
func (c *Contents) FilesAndExcerpts(yield func(File) bool) {
	for f := range c.Files {
		if !yield(f) {
			return
		}
	}
	for _, e := range c.Excerpts {
		for _, f := range e.Files() {
			if !yield(f) {
				return
			}
		}
	}
}

// HasOriginOf reports whether the file that e was made from is still part of the store.
func (c *Contents) HasOriginOf(e *Excerpt) bool {
	for f := range c.Files {
		if f.Number == e.Origin {
			return true
		}
	}
	return false
}

// A scan is dense in an excerpt if it picks all of that one's series. A job makes hundreds of such scans, each of a range of
// keys that is over before an ordinary reader has found out that its blocks follow one another, and that the disk is cold.
// A dense scan knows both beforehand: its job will need all keys and pages, and the chunks of a batch of series lie end to end.

const (
	// MaxDenseParts is how many have room for DensePageBytes in what a reader's cursors may hold.
	MaxDenseParts = 16
	// DensePageBytes is how much of a dense excerpt's pages a cursor reads at once.
	DensePageBytes = 16 << 10
	// announceEvery is how long an excerpt's keys and pages are taken to stay in the page cache.
	announceEvery = time.Second
)

// TakeAnnouncement reports whether the caller is to announce the file's keys or pages.
func (h *Handle) TakeAnnouncement() bool {
	last, now := h.Announced.Load(), time.Now().UnixNano()
	return time.Duration(now-last).Abs() >= announceEvery && h.Announced.CompareAndSwap(last, now)
}

// IsCutAt is that of the Info, but knows an excerpt's cuts.
func (f *SegmentFile) IsCutAt(t int64) bool {
	return f.Info.IsCutAt(t) && (f.Excerpt == nil || !slices.Contains(f.Excerpt.Cuts, t))
}

// IsExcerptDamage reports whether a scan that has failed with err can go on with the origins, once the store has noticed err.
func IsExcerptDamage(err error) bool {
	damage, ok := errors.AsType[*disk.CorruptError](err)
	return ok && strings.HasSuffix(damage.Path, ExcerptSuffix)
}

// A Subject is some series that get excerpts, and the daily jobs that read just those.
type Subject struct {
	Name   string // stands for the filter in the manifest
	Filter selector.Filter
	Jobs   []ZonedJob
	// EdgeOf, if set, is a subject of the same series and jobs. This one has only the edges of its segments.
	EdgeOf *Subject
}

// A ZonedJob is a daily job with its time zone loaded.
type ZonedJob struct {
	daily.Job
	Location *zones.Zone
}

// CutsIn reports whether the next runs may read a segment with some times, in a store whose samples reach
// the present. It also returns the borders of their days that may lie within that segment's fragments.
func (s *Subject) CutsIn(times piece.Range, present int64) (cuts []int64, isRead bool) {
	for _, j := range s.Jobs {
		// Yesterday may be exported until today ends.
		first, last := present-int64(j.Days+1)*chunk.Window+min(j.Start, 0), present+chunk.Window
		if times.Overlaps(piece.Range{Start: first, End: last}) {
			cuts, isRead = j.AppendBorders(cuts, j.Location, max(first, times.Start+1), min(last, times.End)), true
		}
	}
	slices.Sort(cuts)
	return slices.DeleteFunc(slices.Compact(cuts), func(t int64) bool { return t == chunk.WindowStart(t) }), isRead
}
