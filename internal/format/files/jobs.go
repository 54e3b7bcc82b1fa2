package files

import "slices"

// Jobs sorts exports into those that must join, as parts of one job, and those that stand alone.
//
// Two runs of one query count as one job, which then fails to join, since a folder's readers would count their
// rows twice. Native files are the exception: a restore knows which of several backups decides.
func Jobs(exports []Verified) (jobs [][]Verified) {
	for _, v := range exports {
		i := slices.IndexFunc(jobs, func(job []Verified) bool {
			return slices.ContainsFunc(job, v.mustJoin) && !slices.ContainsFunc(job, v.isOfAnotherRun)
		})
		if i < 0 {
			i, jobs = len(jobs), append(jobs, nil)
		}
		jobs[i] = append(jobs[i], v)
	}
	return jobs
}

// isOfAnotherRun tells apart the backups of earlier releases, whose parts name no plan. No two parts of one share a key.
func (v Verified) isOfAnotherRun(other Verified) bool {
	m, n := v.Manifest, other.Manifest
	return m.Format == "native" && n.Format == "native" && m.Planned.IsZero() && n.Planned.IsZero() &&
		m.Query.beginsInside(n.Query.Through) && n.Query.beginsInside(m.Query.Through)
}

func (v Verified) mustJoin(other Verified) bool {
	m, n := v.Manifest, other.Manifest
	if m == nil || n == nil || !v.IsPart() && !other.IsPart() || !m.Query.sameJob(&n.Query) {
		return false
	}
	return m.Format != "native" || n.Format != "native" || v.IsPart() && other.IsPart() && m.Planned.Equal(n.Planned)
}
