// Package excerpt keeps a compact copy of the series that a daily job exports, so that the job reads little else.
//
// A [Plan] says which excerpts a store should have, [Write] makes one from its origin, and [StandIns] puts them in
// the place of their origins for a scan. An excerpt is a function of its origin's bytes alone. So it is never
// out of date, no answer depends on whether it exists, and it may be dropped at any time.
//
//	plan := excerpt.NewPlan(contents, subjects, time.Now())
//	err := excerpt.Write(set, contents, plan.Due[0], pause)
package excerpt
