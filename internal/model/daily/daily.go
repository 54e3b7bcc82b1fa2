// Package daily describes the exports that come back every day, and decides which of them a cluster prepares for.
// All of it is a hint: storage keeps excerpts for these jobs, and no answer depends on them.
//
// For example, after tonight's export [Learn] adds its [Job] to the known ones, behind those that have run on several
// nights. So a newcomer never displaces a job that recurs. [Served] then says which jobs get excerpts.
package daily

import (
	"cmp"
	"reflect"
	"slices"
	"time"
)

const (
	// MaxServed jobs get excerpts. More are remembered, so that exports which never come back cannot keep a nightly job
	// from showing that it does.
	MaxServed, maxRemembered = 4, 16
	// MaxDays bounds Job.Days.
	MaxDays = 14

	// A job that is heard again after nextRun has recurred.
	nextRun = 12 * time.Hour
	// A job is forgotten after trialLife, or after fullLife if it recurs. After lapse, it gives way to others that recur.
	trialLife = 50 * time.Hour
	lapse     = 3 * 24 * time.Hour
	fullLife  = 14 * 24 * time.Hour
)

// A Job is a Read that is expected again.
type Job struct {
	Read
	// Days is how many of the latest days one run reads.
	Days int
	// Recurs says that it has run on two days, or has a name.
	Recurs bool `json:",omitzero"`
	// Heard is when it last ran, in Unix milliseconds. It may be up to nextRun too early.
	Heard int64
}

// Expires returns when j is forgotten, unless it runs again.
func (j Job) Expires() time.Time {
	if j.Recurs {
		return time.UnixMilli(j.Heard).Add(fullLife)
	}
	return time.UnixMilli(j.Heard).Add(trialLife)
}

func (j Job) silence(now time.Time) time.Duration { return now.Sub(time.UnixMilli(j.Heard)) }

// A rank is how good a job's claim to excerpts is.
type rank int

const (
	nightly rank = iota
	lapsed
	onTrial
)

func (j Job) rank(now time.Time) rank {
	switch {
	case !j.Recurs:
		return onTrial
	case j.silence(now) >= lapse:
		return lapsed
	default:
		return nightly
	}
}

// Learn returns the known jobs after some runs, and whether they differ. Those that recur come first, and
// otherwise they keep their order. So a newcomer never takes the place of a job that runs every night.
func Learn(known []Job, runs ...Job) (jobs []Job, hasChanged bool) {
	jobs = known
	for _, run := range runs {
		jobs = learn(jobs, run)
	}
	return jobs, !reflect.DeepEqual(jobs, known)
}

func learn(known []Job, run Job) []Job {
	now := time.UnixMilli(run.Heard)
	jobs := alive(known, now)
	if i := slices.IndexFunc(jobs, func(j Job) bool { return reflect.DeepEqual(j.Read, run.Read) }); i < 0 {
		jobs = append(jobs, run)
	} else {
		j := &jobs[i]
		j.Days, j.Recurs = max(j.Days, run.Days), j.Recurs || run.Recurs
		if j.silence(now) >= nextRun {
			j.Recurs, j.Heard = true, run.Heard
		}
	}
	slices.SortStableFunc(jobs, func(a, b Job) int { return cmp.Compare(a.rank(now), b.rank(now)) })
	if len(jobs) > maxRemembered {
		gone := maxRemembered
		if lowest := jobs[gone].rank(now); lowest != nightly { // then the oldest has had the most time to come back
			gone = slices.IndexFunc(jobs, func(j Job) bool { return j.rank(now) == lowest })
		}
		jobs = slices.Delete(jobs, gone, gone+1)
	}
	return jobs
}

// Served returns the known jobs that get excerpts, the one with the best claim first.
func Served(known []Job, now time.Time) []Job {
	jobs := alive(known, now)
	return jobs[:min(len(jobs), MaxServed)]
}

func alive(jobs []Job, now time.Time) []Job {
	return slices.DeleteFunc(slices.Clone(jobs), func(j Job) bool { return !now.Before(j.Expires()) })
}
