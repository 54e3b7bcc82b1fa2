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
//
// # The layout
//
// A finished day, in UTC, is one segment. So retention unlinks files, an edit rewrites only the days that it touches,
// and an old day reads like a recent one.
//
//	Samples                                                  Where they go
//	-------------------------------------------------------  ---------------------------------------------------------
//	Of the current day                                       Four neighbouring segments of a similar size are merged,
//	                                                         and the day is kept in five or fewer.
//	Of a day that has ended                                  The last merge makes them one segment. Each replica
//	                                                         starts it at a time of its own, one to six hours after
//	                                                         midnight UTC, or within minutes for an older day.
//	Of many days at once: late ones, an import or a restore  They gather in one segment. That is split into segments
//	                                                         for periods of 4,096 days, those into periods of 256 and
//	                                                         then 16, and those into single days. Meanwhile no segment
//	                                                         grows much past a 24th of the store. A restore has its
//	                                                         final layout some minutes after its end, plus the time to
//	                                                         write it once more.
//	Of small days                                            Beyond 1,024 segments that are no stubs, the smallest
//	                                                         days share one. A period under 256 KiB is not split.
//
// A store of an earlier release may have segments of months. Once all three replicas are upgraded, it splits them in
// the background, a 48th of the store at a time, and frees the space of each part before the next. That needs a file
// system with hard links and holes, such as ext4, XFS, Btrfs or tmpfs; on another, a segment is purged, split or mended
// once there is room for all that is left of it.
//
// Meanwhile ls shows the old size and du the true one. A segment with a hard link elsewhere is treated as on such a
// file system. Links are still no copy of a node, since its log is written in place.
package compact
