package store

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"

	zones "kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// ReviewJobs has the excerpts follow a change of Options.DailyJobs. Only one goroutine may call it.
func (s *Store) ReviewJobs() {
	subjects := s.loadSubjects()
	s.versions.Publish(func(v *version.View) { v.Subjects = subjects })
	s.jobs.update(nil)
}

func (s *Store) loadSubjects() (subjects []*version.Subject) {
	if s.opts.DailyJobs == nil {
		return nil
	}
	for _, job := range s.opts.DailyJobs() {
		filter, err := selector.Compile(job.Selectors)
		zone, zoneErr := zones.Load(job.Zone, "")
		if err := cmp.Or(err, zoneErr); err != nil {
			s.versions.Log.Warn("a daily job gets no excerpts", "error", err)
			continue
		}
		i := slices.IndexFunc(subjects, func(s *version.Subject) bool { return filter.Implies(s.Filter) && s.Filter.Implies(filter) })
		if i < 0 {
			i, subjects = len(subjects), append(subjects, &version.Subject{Name: nameOf(filter), Filter: filter})
		}
		subjects[i].Jobs = append(subjects[i].Jobs, version.ZonedJob{Job: job, Location: zone})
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
