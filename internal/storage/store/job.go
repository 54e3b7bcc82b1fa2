package store

import (
	"fmt"
	"time"
)

// A job replaces or changes some files.
type job struct {
	kind     jobKind
	segments []*segmentFile
	tables   []*tableFile
	cuts     []int64 // where each output but the first starts
	// frontBytes, if not 0, makes a split take only about so much of its segment.
	frontBytes int64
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
	colocate    jobKind = "colocate"     // divides a day into its halves
	mergeTables jobKind = "merge tables" // also without the series that were dropped
)

// yields reports whether nothing waits for such a job, so that it takes only what writes and scans leave.
func (k jobKind) yields() bool { return k == lastMerge || k == split || k == pack || k == colocate }

func (j job) files() []file { return append(filesOf(j.segments), filesOf(j.tables)...) }

func (j job) String() string {
	var numbers []int64
	for _, f := range j.files() {
		numbers = append(numbers, f.Number)
	}
	return fmt.Sprint(j.kind, " ", numbers)
}

// run carries out a job of a layout.
func (s *Store) run(l *layout, j job) error {
	switch j.kind {
	case expire:
		return s.commit(nil, nil, func(c *contents) { c.Segments = replaceFiles(c.Segments, j.segments, nil) })
	case free:
		s.freeFront(j.segments[0])
		return nil
	case inspect:
		return s.inspectSegments(l.contents, l.removals, j.segments)
	case mergeTables:
		return s.mergeTables(l.contents, j.tables)
	default:
		return s.mergeSegments(l, j)
	}
}

// A throttle keeps a job from the room that seals need, and from the time that writes and scans need.
type throttle struct {
	store *Store
	kind  jobKind

	resumed time.Time
	applied uint64 // by then
}

const (
	// After a turn of work, a job that yields rests for so many turns if a scan is open, or else if writes have come.
	turn         = 10 * time.Millisecond
	restForScan  = 9
	restForWrite = 1
)

// pause is called before each few hundred kilobytes that the job writes.
func (t *throttle) pause() error {
	s := t.store
	spare := s.spareRoom()
	if t.kind == purge { // which may be all that can make room
		spare += s.budget.diskMargin()
	}
	if spare < 0 {
		return fmt.Errorf("%w: what is left is kept for the memtables", ErrFull)
	}
	worked := time.Since(t.resumed)
	if !t.kind.yields() || worked < turn {
		return nil
	}
	var turns int64
	switch {
	case len(s.view.Load().Tombstones) > 0: // their purges wait for this job
	case s.isScanned():
		turns = restForScan
	case s.Applied() != t.applied:
		turns = restForWrite
	}
	select {
	case <-time.After(time.Duration(turns) * min(worked, 10*turn)):
	case <-s.life.Done():
	}
	t.resumed, t.applied = time.Now(), s.Applied()
	return s.stopped()
}

func (s *Store) isScanned() bool {
	for range s.scans.Range {
		return true
	}
	return false
}
