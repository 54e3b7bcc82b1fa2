package store

import (
	"time"

	"kestrelgrid.example/sluice/internal/storage/store/excerpt"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// ExcerptsDue returns how many excerpts have yet to be written.
func (s *Store) ExcerptsDue() int {
	v := s.versions.Current()
	return len(excerpt.NewPlan(&v.Contents, v.Subjects, time.Now()).Due)
}

// ReviewJobs has the excerpts follow a change of Options.DailyJobs. Only one goroutine may call it.
func (s *Store) ReviewJobs() {
	subjects := excerpt.LoadSubjects(s.opts.DailyJobs, s.opts.Log)
	s.versions.Publish(func(v *version.View) { v.Subjects = subjects })
	s.jobs.Review()
}
