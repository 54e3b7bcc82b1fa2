// Package compact runs a store's background work: it seals frozen memtables, and merges, splits and purges files.
//
// A [Layout] decides which jobs are due. It is a pure function of the manifest and some [Conditions], without
// a clock, a disk or a lock. The [Scheduler] starts those jobs, and a [Throttle] keeps each from the disk space
// that seals need, and from the time that writes and scans need. These invariants hold:
//
//   - No job changes an answer. Its outputs have exactly the samples that a scan finds in its inputs.
//   - A file belongs to at most one job or [Claim] at a time.
//   - A seal waits for no job, and so neither does a write.
//   - A job that fails leaves the store as it was, and is tried again at the next tick.
//
// The store calls Review after each change that may make work due. A mend keeps jobs away from its file:
//
//	claim, err := jobs.ClaimFile(ctx, number)
//	... // rewrite the file, and commit the result
//	jobs.Release(claim, err == nil)
package compact
