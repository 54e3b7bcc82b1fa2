package driver

import (
	"maps"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// shunRatio times the time that a worker has wasted on a doubtful report passes before it gets another task.
const shunRatio = 10

// A report is something bad that a worker says of the cluster, the store or the query. The cause may be the
// worker's own links or settings, and no tier stands in for it. So a report counts only once a worker
// on another machine, and in another site if there are any, has made it too, and until then the range goes to such a worker.
type report struct {
	// code and store describe a failure, and are zero for a gap.
	code  fault.Code
	store bool
	shard int // of a gap
}

func (r report) isGap() bool { return r.code == "" }

// A testimony is who has made a report.
type testimony struct {
	first     *taskAttempt
	confirmed time.Time // zero until it is
}

// believes records reports that a has made, and tells whether all of them count.
func (s *schedule) believes(a *taskAttempt, now time.Time, reports ...report) bool {
	all := true
	for _, r := range reports {
		t := s.reports[r]
		if t == nil {
			t = &testimony{first: a}
			s.reports[r] = t
		}
		reporter := t.first.worker
		if t.confirmed.IsZero() && distance(a.worker, reporter) >= s.furthestFrom(reporter, now) {
			t.confirmed, reporter.shunnedUntil = now, time.Time{}
		}
		all = all && !t.confirmed.IsZero()
	}
	if !all {
		a.lane.doubted = a.worker
		a.worker.shunnedUntil = now.Add(max(suspectFor, shunRatio*now.Sub(a.began)))
	}
	return all
}

// distance is 0 for the same worker, 1 on the same machine, 2 in the same site, and otherwise 3.
func distance(a, b *workerState) int {
	switch {
	case a == b:
		return 0
	case a.Site != b.Site:
		return 3
	case a.Machine == b.Machine:
		return 1
	}
	return 2
}

// furthestFrom returns the distance of the best second opinion that can be had.
func (s *schedule) furthestFrom(reporter *workerState, now time.Time) (furthest int) {
	lost := s.lostSites(now)
	for _, w := range s.workers {
		if !w.retired && !lost[w.Site] {
			furthest = max(furthest, distance(w, reporter))
		}
	}
	return furthest
}

// trusted returns the workers that may attempt a lane, busy or not.
func (s *schedule) trusted(lane *laneSchedule, now time.Time) []*workerState {
	workers := slices.DeleteFunc(slices.Clone(s.workers), func(w *workerState) bool { return w.retired })
	if lane.doubted != nil {
		furthest := s.furthestFrom(lane.doubted, now)
		workers = slices.DeleteFunc(workers, func(w *workerState) bool { return distance(w, lane.doubted) < furthest })
	}
	shunned := func(w *workerState) bool { return now.Before(w.shunnedUntil) }
	if others := slices.DeleteFunc(slices.Clone(workers), shunned); len(others) > 0 {
		return others
	}
	return workers
}

// givenUp lists the shards that some attempt has waited for in vain.
func (s *schedule) givenUp() (shards []int) {
	for r := range s.reports {
		if r.isGap() {
			shards = append(shards, r.shard)
		}
	}
	return shards
}

// acceptsGaps reports whether a's file may lack these shards. If not, it ends a.
//
// A request has one wait for all shards. So a short one, which was meant for those that
// are given up, says nothing of any other: the lane is attempted again with the whole wait.
func (s *schedule) acceptsGaps(a *taskAttempt, shards []int, now time.Time) bool {
	var gaps []report
	for _, shard := range shards {
		if a.givenUp != nil && !slices.Contains(a.givenUp, shard) {
			a.lane.patient = true
			s.drop(a)
			return false
		}
		gaps = append(gaps, report{shard: shard})
	}
	if s.believes(a, now, gaps...) {
		return true
	}
	if a.lane.breaks++; a.lane.breaks >= maxBreaks { // no two workers agree, and the job allows gaps
		return true
	}
	s.drop(a)
	return false
}

// refute forgets the reports that a has disproved by winning without the shards that its range misses.
func (s *schedule) refute(a *taskAttempt, missing []int) {
	maps.DeleteFunc(s.reports, func(r report, t *testimony) bool {
		if r.isGap() && slices.Contains(missing, r.shard) {
			return false
		}
		return t.confirmed.IsZero() && t.first.lane == a.lane || !t.confirmed.IsZero() && a.began.After(t.confirmed)
	})
}
