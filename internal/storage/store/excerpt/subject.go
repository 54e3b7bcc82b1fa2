package excerpt

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"log/slog"
	"slices"

	zones "kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/daily"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// LoadSubjects groups the jobs that a function returns by the series that they read. The function may be nil.
func LoadSubjects(jobs func() []daily.Job, log *slog.Logger) (subjects []*version.Subject) {
	if jobs == nil {
		return nil
	}
	for _, job := range jobs() {
		filter, err := selector.Compile(job.Selectors)
		zone, zoneErr := zones.Load(job.Zone, "")
		if err := cmp.Or(err, zoneErr); err != nil {
			log.Warn("a daily job gets no excerpts", "error", err)
			continue
		}
		i := slices.IndexFunc(subjects, func(s *version.Subject) bool { return filter.Implies(s.Filter) && s.Filter.Implies(filter) })
		if i < 0 {
			i, subjects = len(subjects), append(subjects, &version.Subject{Name: nameOf(filter), Filter: filter})
		}
		subjects[i].Jobs = append(subjects[i].Jobs, version.ZonedJob{Job: job, Location: zone})
	}
	for _, s := range slices.Clone(subjects) { // these have the last claim to a file's room
		subjects = append(subjects, &version.Subject{Name: s.Name + version.EdgeSuffix, Filter: s.Filter, Jobs: s.Jobs, EdgeOf: s})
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
