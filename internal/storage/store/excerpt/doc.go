// Package excerpt keeps a compact copy of the series that a daily job exports, so that the job reads little else.
//
// A [Plan] says which excerpts a store should have, [Write] makes one from its origin, and [StandIns] puts them in
// the place of their origins for a scan. An excerpt is a function of its origin's bytes alone. So it is never
// out of date, no answer depends on whether it exists, and it may be dropped at any time.
//
//	plan := excerpt.NewPlan(contents, subjects, time.Now())
//	err := excerpt.Write(set, contents, plan.Due[0], pause)
//
// # Rules
//
//	Rule
//	------------------------------  ----------------------------------------------------------------------------------
//	Jobs                            Four, and --colocate. Those that have a name or have run on two days come first,
//	                                and among them the oldest. Jobs with one selector share their excerpts.
//	Age                             A job is forgotten 14 days after its last run, or after 50 hours if it has run
//	                                once and has no name.
//	Days                            Those of --last, up to 14, and the present one
//	Selectors                       Up to 2 KiB, without costly expressions, and reading at most a day beyond the
//	                                exported one
//	Size                            A copy takes what its samples do: about 2% of those days for 2% of the series. It
//	                                is made for up to an eighth of the series. All of a file's excerpts take at most a
//	                                third of its size.
//	A job of more series            Only the summaries on each side of its midnight are kept, at 52 bytes for a series
//	                                and day. They serve witnesses and --if-changed. If its day begins up to three
//	                                hours before midnight UTC, those hours are copied too, for 30 hours. For Oslo that
//	                                edge takes 6 to 10% of one day, and the job does not read the rest of that day.
//	A new file                      Its excerpt is made from it in the background. Until then, scans read the file.
//	A merge, purge, mend or expiry  The excerpt goes in the same step as its file.
//	Damage                          The scan goes on in the file itself, and the excerpt is made again. The scrub
//	                                checks excerpts too.
//	A refill                        It copies none. The new replica makes its own.
//	Little room                     All are dropped before the disk counts as full, or if a merge or a mend needs
//	                                their room.
package excerpt
