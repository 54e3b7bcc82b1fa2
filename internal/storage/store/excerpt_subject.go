package store

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"

	zones "kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/daily"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// A subject is some series that get excerpts, and the daily jobs that read just those.
type subject struct {
	name   string // stands for the filter in the manifest
	filter selector.Filter
	jobs   []zonedJob
}

type zonedJob struct {
	daily.Job
	zone *zones.Zone
}

// ReviewJobs has the excerpts follow a change of Options.DailyJobs. Only one goroutine may call it.
func (s *Store) ReviewJobs() {
	subjects := s.loadSubjects()
	s.publish(func(v *view) { v.subjects = subjects })
	s.jobs.update(nil)
}

func (s *Store) loadSubjects() (subjects []*subject) {
	if s.opts.DailyJobs == nil {
		return nil
	}
	for _, job := range s.opts.DailyJobs() {
		filter, err := selector.Compile(job.Selectors)
		zone, zoneErr := zones.Load(job.Zone, "")
		if err := cmp.Or(err, zoneErr); err != nil {
			s.opts.Log.Warn("a daily job gets no excerpts", "error", err)
			continue
		}
		i := slices.IndexFunc(subjects, func(s *subject) bool { return filter.Implies(s.filter) && s.filter.Implies(filter) })
		if i < 0 {
			i, subjects = len(subjects), append(subjects, &subject{name: nameOf(filter), filter: filter})
		}
		subjects[i].jobs = append(subjects[i].jobs, zonedJob{job, zone})
	}
	return subjects
}

func nameOf(filter selector.Filter) string {
	hash := sha256.New()
	for _, matchers := range filter {
		for _, m := range matchers {
			_, _ = fmt.Fprintf(hash, "%q%s%q,", m.Name, m.Type, m.Value)
		}
		_, _ = fmt.Fprintln(hash)
	}
	return base64.RawStdEncoding.EncodeToString(hash.Sum(nil)[:18])
}

// cutsIn reports whether the next runs may read a segment with some times, in a store whose samples reach
// the present. It also returns the borders of their days that may lie within that segment's fragments.
func (s *subject) cutsIn(times piece.Range, present int64) (cuts []int64, isRead bool) {
	for _, j := range s.jobs {
		// Yesterday may be exported until today ends.
		first, last := present-int64(j.Days+1)*chunk.Window+min(j.Start, 0), present+chunk.Window
		if times.Overlaps(piece.Range{Start: first, End: last}) {
			cuts, isRead = j.AppendBorders(cuts, j.zone, max(first, times.Start+1), min(last, times.End)), true
		}
	}
	slices.Sort(cuts)
	return slices.DeleteFunc(slices.Compact(cuts), func(t int64) bool { return t == chunk.WindowStart(t) }), isRead
}
