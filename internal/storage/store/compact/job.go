package compact

import (
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/excerpt"
	"kestrelgrid.example/sluice/internal/storage/store/stub"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A Job replaces or changes some files.
type Job struct {
	Kind     Kind
	Segments []*version.SegmentFile
	tables   []*version.TableFile
	cuts     []int64 // where each output but the first starts
	// frontBytes, if not 0, makes a split take only about so much of its segment.
	frontBytes int64
	archiving  *stub.Archiving
	// freesADay says that the job is a step of a day's move to the archive.
	freesADay bool
	// These jobs keep no other from any file.
	order   *excerpt.Order
	dropped []*version.Excerpt
}

// A Kind says what a job does.
type Kind string

// These are the kinds of job.
const (
	expire      Kind = "expire"       // unlinks segments that have wholly expired
	free        Kind = "free"         // gives back the space of a segment's front
	inspect     Kind = "inspect"      // finds out which segments hold deleted or replaced samples
	Purge       Kind = "purge"        // rewrites one that does, or that has partly expired
	Merge       Kind = "merge"        // of similar segments
	LastMerge   Kind = "last merge"   // of a finished day
	split       Kind = "split"        // of a period into shorter ones
	pack        Kind = "pack"         // of small days into one segment
	mergeTables Kind = "merge tables" // also without the series that were dropped
	Seal        Kind = "seal"         // of memtables; it runs beside the jobs
	archive     Kind = "archive"      // of a day's segments into a stub; Archive runs it
	Mend        Kind = "mend"         // of a damaged file; Mend runs it, and not the scheduler

	urgentExcerpt Kind = "excerpt"
	laterExcerpt  Kind = "later excerpt"
	dropExcerpts  Kind = "drop excerpts"
)

// yields reports whether nothing waits for such a job, so that it takes only what writes and scans leave.
func (k Kind) yields() bool {
	return k == LastMerge || k == split || k == pack || k == archive || k == laterExcerpt
}

// followsWrites reports whether such a job has to keep up with the writes, but need not be any quicker.
func (k Kind) followsWrites() bool { return k == Seal || k == Merge || k == mergeTables }

func (j Job) files() []version.File {
	return append(version.FilesOf(j.Segments), version.FilesOf(j.tables)...)
}

func (j Job) String() string {
	var numbers []int64
	for _, f := range j.files() {
		numbers = append(numbers, f.Number)
	}
	if j.order != nil {
		numbers = append(numbers, j.order.Origin.Number)
	}
	return fmt.Sprint(j.Kind, " ", numbers)
}

// Run carries out a job of a layout.
func (q *Scheduler) Run(l *Layout, j Job) error {
	switch j.Kind {
	case expire:
		return q.versions.Commit(nil, nil, func(c *version.Contents) { c.Segments = version.ReplaceFiles(c.Segments, j.Segments, nil) })
	case free:
		q.FreeFront(j.Segments[0])
		return nil
	case inspect:
		return q.inspectSegments(l.Contents, l.Removals, j.Segments)
	case mergeTables:
		return q.mergeTables(l.Contents, j.tables)
	case urgentExcerpt, laterExcerpt:
		return excerpt.Write(q.versions, l.Contents, j.order, q.NewThrottle(j.Kind).Pause)
	case dropExcerpts:
		return q.versions.Commit(nil, nil, func(c *version.Contents) {
			c.Excerpts = version.Where(c.Excerpts, func(e *version.Excerpt) bool { return !slices.Contains(j.dropped, e) })
		})
	default:
		return q.mergeSegments(l, j)
	}
}
