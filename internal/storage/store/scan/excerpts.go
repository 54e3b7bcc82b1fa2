package scan

import (
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/excerpt"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// standIns gives none to a sweep, whose findings drop series on all replicas.
func (s *scan) standIns() excerpt.StandIns {
	covers := func(candidate *version.Subject) bool {
		return !s.listsEmpty && s.filter.Filter.Implies(candidate.Filter)
	}
	in := excerpt.StandIns{Contents: &s.view.Contents, Subjects: version.Where(s.view.Subjects, covers), Open: s.openTable}
	if i := slices.IndexFunc(in.Subjects, func(c *version.Subject) bool { return c.Filter.Implies(s.filter.Filter) }); i >= 0 {
		in.Exact = in.Subjects[i]
	}
	return in
}
