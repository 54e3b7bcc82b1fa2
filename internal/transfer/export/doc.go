// Package export runs `sluice export`: it fetches a result, verifies and encodes
// it on all cores, and writes it so that it can be taken up again after a crash.
//
// A job is one or more lanes, each a range of keys that goes through a pipeline into
// files of its own. A destination joins them in key order at the end, and publishes them.
// The pipelines run in the client (lane.go) or, for a bucket, on query servers (incluster.go).
//
// The output gets its name only once it is whole and verified, and an earlier export stays until then.
//
//	trailer, err := export.Run(ctx, job)
//
// # Refreshing
//
//	With --if-changed, --out holds                            What happens
//	--------------------------------------------------------  --------------------------------------------------------
//	This export, and it is fresh                              Nothing is written, and its trailer is printed.
//	                                                          --min-series and --min-samples still apply, and so does
//	                                                          status 3 if it was made after an override that is still
//	                                                          not acknowledged. Only the result counts: a correction
//	                                                          that leaves each maximum as it was leaves --agg max
//	                                                          fresh. Under retention, a night that looks back to an
//	                                                          earlier day then gets a new manifest, and a single file
//	                                                          is written again for that.
//	This export, but it is stale or lacks a file              A folder keeps its fresh files, and the others are
//	                                                          written again under new names. A single file is
//	                                                          replaced.
//	This export, and retention has removed some of its time   It is left as it is. verify --server says so, and passes
//	                                                          it.
//	This export, and retention has removed samples that its   It is left as it is while the rest of its input stays
//	steps look back at                                        the same. If that changes the result, the job fails,
//	                                                          since the export may be the better copy. --overwrite
//	                                                          replaces it.
//	A stale export from before the cluster was made anew,     It may be the better copy, so the job fails, as it does
//	had an override or went back to older disks               without --if-changed. Restore what you can, and add
//	                                                          --overwrite once. That also renews one file and the
//	                                                          manifest of a fresh export from before, so that its
//	                                                          later refreshes pass.
//	A stale export whose manifest has no history, as release  Nothing tells a loss from a correction, so it takes
//	cbf88cf3 left those with steps                            --overwrite to replace it, also without --if-changed.
//	                                                          One run with --overwrite also gives the fresh ones a
//	                                                          history.
//	Nothing, a partial export, or one with other flags        It is made as usual. But it takes --overwrite to replace
//	                                                          a whole one by a partial one, or by one whose look-back
//	                                                          has expired.
//
// # Resuming
//
// Work in progress lives in PATH.partial/, or in PATH/.partial/ for a mount point, under names that Spark, pyarrow and
// /*.parquet pass over. Only at the moment of publishing would that pattern find rows twice, so it then meets a file
// that it cannot open. A file gets a checkpoint up to four times a second, and a Parquet folder with each finished part
// (256 MB, or 30 s).
//
// Every format also gets one within a second when the stream stalls, and when the export ends on SIGINT, SIGTERM or a
// failure of the cluster.
//
//	--resume finds                                            It does this
//	--------------------------------------------------------  --------------------------------------------------------
//	Nothing, or a finished export                             Makes the export.
//	An unfinished run of the same command                     Checks all its bytes against their CRCs. Then a root
//	                                                          reads each saved key range again, and compares the
//	                                                          checksums. A range whose data has changed is done again,
//	                                                          and the others go on, so the export is as fresh as a new
//	                                                          one. It keeps the key ranges, whatever --parallel says.
//	One whose range of time has still not ended, such as      Goes on without comparing, and says as of when the saved
//	--all-time                                                series are.
//	A range that it cannot compare, under --allow-partial     Does that range again.
//	One that is damaged, made its last progress over 12       Says so, and starts again. So --day yesterday takes
//	hours ago, has another range of time, another plan or     nothing from a stopped --day today. A range that ends at
//	other rules for its zone, or began before the end of a    now differs on every run, so it never resumes.
//	range that has ended since
//	One of another selector, format or cluster                Fails, and keeps it. Leave out --resume to start again.
package export
