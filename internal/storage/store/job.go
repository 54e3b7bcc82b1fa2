package store

import (
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A fileJob replaces or changes some files.
type fileJob struct {
	kind     jobKind
	segments []*version.SegmentFile
	tables   []*version.TableFile
	cuts     []int64 // where each output but the first starts
	// frontBytes, if not 0, makes a split take only about so much of its segment.
	frontBytes int64
	archiving  *archiving
	// freesADay says that the job is a step of a day's move to the archive.
	freesADay bool
	// These jobs keep no other from any file.
	order   *excerptOrder
	dropped []*version.Excerpt
}

type jobKind string

const (
	expire      jobKind = "expire"       // unlinks segments that have wholly expired
	free        jobKind = "free"         // gives back the space of a segment's front
	inspect     jobKind = "inspect"      // finds out which segments hold deleted or replaced samples
	purge       jobKind = "purge"        // rewrites one that does, or that has partly expired
	merge       jobKind = "merge"        // of similar segments
	lastMerge   jobKind = "last merge"   // of a finished day
	split       jobKind = "split"        // of a period into shorter ones
	pack        jobKind = "pack"         // of small days into one segment
	mergeTables jobKind = "merge tables" // also without the series that were dropped
	seal        jobKind = "seal"         // of memtables; it runs beside the jobs
	archive     jobKind = "archive"      // of a day's segments into a stub; Archive runs it
	repair      jobKind = "mend"         // of a damaged file; Mend runs it, and not the scheduler

	urgentExcerpt jobKind = "excerpt"
	laterExcerpt  jobKind = "later excerpt"
	dropExcerpts  jobKind = "drop excerpts"
)

// yields reports whether nothing waits for such a job, so that it takes only what writes and scans leave.
func (k jobKind) yields() bool {
	return k == lastMerge || k == split || k == pack || k == archive || k == laterExcerpt
}

// followsWrites reports whether such a job has to keep up with the writes, but need not be any quicker.
func (k jobKind) followsWrites() bool { return k == seal || k == merge || k == mergeTables }

func (j fileJob) files() []version.File {
	return append(version.FilesOf(j.segments), version.FilesOf(j.tables)...)
}

func (j fileJob) String() string {
	var numbers []int64
	for _, f := range j.files() {
		numbers = append(numbers, f.Number)
	}
	if j.order != nil {
		numbers = append(numbers, j.order.origin.Number)
	}
	return fmt.Sprint(j.kind, " ", numbers)
}

// run carries out a job of a layout.
func (s *Store) run(l *layout, j fileJob) error {
	switch j.kind {
	case expire:
		return s.versions.Commit(nil, nil, func(c *version.Contents) { c.Segments = version.ReplaceFiles(c.Segments, j.segments, nil) })
	case free:
		s.freeFront(j.segments[0])
		return nil
	case inspect:
		return s.inspectSegments(l.Contents, l.removals, j.segments)
	case mergeTables:
		return s.mergeTables(l.Contents, j.tables)
	case urgentExcerpt, laterExcerpt:
		return s.writeExcerpt(l.Contents, j.order, s.newThrottle(j.kind))
	case dropExcerpts:
		return s.versions.Commit(nil, nil, func(c *version.Contents) {
			c.Excerpts = version.Where(c.Excerpts, func(e *version.Excerpt) bool { return !slices.Contains(j.dropped, e) })
		})
	default:
		return s.mergeSegments(l, j)
	}
}
