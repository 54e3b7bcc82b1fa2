// Package archive lets a cluster keep its old days only in its backups. docs/archive.md describes it.
//
// The store has the mechanism: stubs, and the merge that writes them. This package decides which days get one, from the
// backups' catalog, and answers for what the stubs need. It only ever reads the bucket.
//
// A day leaves a replica only after that replica has read its samples back from the backup. A read that needs a missing
// or damaged file fails, and never answers without it.
//
// For example, with keep_local at 14 days, the [Archiver] finds that 3 January is old enough and is in the latest
// backup, and has the store merge that day into a stub. If the replica later returns on an old disk, the [Auditor]
// checks that its stubs' files still exist before the replica is ready.
//
// # What reads the bucket
//
//	Samples of archived days                                  One replica fetches their chunks, for all days at once.
//	                                                          It fetches at most twice their size, and makes up to one
//	                                                          request for each series and day.
//	A range that begins or ends inside such a day             Both replicas fetch the chunks that it cuts, for lists
//	                                                          and --if-changed too.
//	A write between a series' archived samples                The leader fetches that chunk, to compare. Until the
//	                                                          next backup, both replicas fetch the rest of that
//	                                                          series' day to read it.
//	A correction, or a deletion of part of a day              It holds at once. Each replica later fetches the chunks
//	                                                          that it cuts.
//	A day that leaves, or moves to a newer backup             Each replica reads the index, and the chunks that are
//	                                                          new to it.
//	A start, a refill, healing and growing                    The catalog, and a byte of each file that is due to be
//	                                                          left. A replica that has got a day from the log, and not
//	                                                          as a stub, then reads as for a day that leaves.
//	Lists and tallies of whole days, other deletions and      Nothing.
//	retention
package archive
