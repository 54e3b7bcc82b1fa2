// Package check holds a cluster to the manual's promises, from outside. It puts the cluster under load and faults, records
// what clients send and get back, and judges each answer by that record. It imports nothing of the product.
//
// docs/checks.md says how to run it.
//
// # What a run does
//
// It starts two roots, two mids, three leaves and --shards shards under memory caps, each on a loopback address of its
// own, so that they count as different machines. Every connection between two nodes passes through a relay in the
// checker, so any direction can be cut without privileges. Then it runs rounds of load and faults. Two checkers may
// take each other's ports, so give each a machine or a network namespace.
//
//	Writes                 Remote write 1.0 and 2.0 to any query server: live, backfill, shuffled, repeated,
//	                       abandoned, and rival values at once. Forbidden samples, special values, odd labels, times
//	                       around 1970, and series of 2 to over 65,536 samples.
//	Edits                  Four clients write, replace and delete ranges of their own series, and read each change
//	                       back, also in a dashboard whose answers were remembered before. One uses sluice delete and
//	                       sluice import --replace. Another hangs up, withdraws its requests, and delivers them later,
//	                       also after their epoch has ended.
//	Reads                  Fast, slow, small and cancelled exports over HTTP, with steps, look-backs, calendar days,
//	                       key ranges and allow_partial. sluice export to a pipe and to files. Remote read, and lists
//	                       of series and of label values.
//	Exports to a bucket    From the client and with --in-cluster, also over an earlier export. The client is killed
//	                       and resumed, raced by a second one, or frozen until the second has ended. A reader watches
//	                       meanwhile. Some exports have 16 days of generated series.
//	Faults of the store †  A proxy refuses one request in 100, loses the answer to another, and flips a bit in 8 parts
//	                       in 100.
//	PromQL                 Random aggregates, rankings and joins, through /api/v1/query_range and through exports that
//	                       are cut and resumed.
//	Splits †               sluice grow runs during the faults, which strike its spares too. It is killed, and run
//	                       again.
//	Faults on any node     Kill, SIGTERM, pause, a partition in either or both directions, reset connections, a slow
//	                       link.
//	Faults of a setting    One node with another retention, another colocate or a wrong clock. A second process under
//	                       a replica's name. A retention of two days on all replicas by mistake, which is then
//	                       corrected.
//	Faults on a disk       Wiped, rolled back, swapped for an old copy, killed while it refills. Bits flipped on one,
//	                       two or all three replicas.
//	Beyond a quorum        Two or three replicas, four query servers, a third of all paths, or the whole cluster. A
//	                       peer wiped while a replica is fenced. All three disks replaced in turn, as soon as /-/ready
//	                       allows, while one has new damage. Two replicas on empty disks, which then get their own
//	                       back.
//
// Each shard, and the query servers together, have one fault at a time. Every second round goes beyond a quorum, but a
// shard never loses two disks for good. After each round the checker writes with a replica of each shard away, reads
// everything, tests cancellation and makes a backup. At the end it overloads each root, and restores the backups into
// new clusters.
//
// # Promises
//
// A promise marked † needs to know the faults, and is not checked with --server. One marked ‡ needs generated series.
//
//	Promise                                                   How it is checked
//	--------------------------------------------------------  --------------------------------------------------------
//	A saved sample is in every later export, with its bits    Every response, cut ones too, is walked beside the
//	                                                          samples that were answered before it was sent.
//	No sample comes twice, and all come in order              Each series and time against the one before.
//	Only what was sent and asked for is shown                 Each sample must have been sent, and fit the selectors,
//	                                                          the range and the shard.
//	A refused value is never saved or shown                   The answers about a series and time must fit one saved
//	                                                          value, and later exports must show no other.
//	A write's answer says what was saved                      204 only with all samples counted, 400 only for rivals
//	                                                          and for expired or forbidden samples, and otherwise 503.
//	Writes go on with one replica away †                      While one of each shard is down, frozen, slow or cut
//	                                                          off, every query server must save a write within
//	                                                          --patience. During a restart with SIGTERM, no write may
//	                                                          fail.
//	Steps give Prometheus's points                            The look-back, calendar days and all six aggregates are
//	                                                          computed from the record, to the bit, where no write is
//	                                                          in doubt.
//	PromQL gives the points that the saved samples make       The checker evaluates each query on its record, with
//	                                                          exact sums, and compares bits. It skips the points that
//	                                                          a write in doubt could change.
//	A trailer is right                                        Counts and checksum are computed from the samples.
//	A response ends in a trailer, or fails visibly            Strict JSON, no clean end without a trailer, statuses
//	                                                          that fit the codes, exit statuses that fit the last
//	                                                          line.
//	Partial results are opt-in, and name their gaps exactly   All that is absent lies in a named gap, nothing shown
//	                                                          does, and the gap is fetched with shards and
//	                                                          shard_count.
//	A resumed export has no gap or duplicate                  Each continuation is judged from its position. Resumed
//	                                                          native, Arrow and CSV files must verify. Resumed Parquet
//	                                                          of a range that has ended must hold what was saved
//	                                                          between the two runs.
//	A folder or bucket with a manifest holds one whole        It must be that of a run which exited with 0, if one
//	export                                                    did. Its Parquet files are judged sample by sample, and
//	                                                          *.parquet must match no other.
//	A bucket can be read while its export is replaced         Once there is a manifest, there always is one. *.parquet
//	                                                          must be its files, or include a guard.
//	Generated data matches the reference ‡                    Trailers against sluice reference, also for rate,
//	                                                          stddev, quantile and subqueries.
//	Exports and queries go on around one bad node of a tier   In rounds within a quorum, an unharmed server may fail
//	or shard †                                                only for memory.
//	Everything recovers once faults end                       Nodes get ready, fences are lifted, requests end and all
//	                                                          data is readable, within --patience.
//	No node crashes or passes its cap †                       The process and its cgroup's count of kills, before each
//	                                                          stop.
//	Cancellation frees every tier in 1 s †‡                   Every node's gauges, after the load and after five
//	                                                          exports and two long queries hang up. The probe waits
//	                                                          until no replica is catching up, and is never repeated.
//	A refused query keeps its place †‡                        Stalled exports fill a root until it refuses one. No
//	                                                          newcomer may get in while that one waits in vain. Probes
//	                                                          in which no queue forms don't count.
//	A list has every saved series or value, once and in       /api/v1/series and /api/v1/label/NAME/values against the
//	order                                                     record.
//	Retention refuses what has expired, and a mistyped one    An answer must count just the expired samples of its
//	can be taken back †                                       write. Once the setting is corrected, every hidden
//	                                                          sample must be back.
//	An edit shows in every later export, and nothing else     A series must show what the last answered request left,
//	goes                                                      or what one without an answer would. A command that
//	                                                          exited with 0 counts as answered.
//	A withdrawn request has no later effect                   Any server that gets it must refuse it, and no later
//	                                                          export may show it over a newer edit.
//	A deleted range takes writes again                        A write must save exactly its samples for the times that
//	                                                          had none.
//	The last backup decides a restore †                       The last sluice backup is restored, and an export from
//	                                                          each round is imported, in random order. Both clusters
//	                                                          must agree with the record, edits included. The import
//	                                                          gets --lost skip only if the manifests show that a shard
//	                                                          restarted too often.
//	The scrub finds flipped bits, and they are mended †       The node must report a finished pass and no damage, and
//	                                                          the damaged files must be gone. The disk then stays in
//	                                                          use.
//	A replica that knows of damage is not ready †             Its /-/ready, between two readings of its metrics that
//	                                                          show the same damage.
//	A second process of a replica's name is refused †         It starts on a copy of the disk, and must not become
//	                                                          ready.
//	A request without a valid token is refused                The routes that read or change data, with no token and
//	                                                          with a wrong one. Only with --server.
//	A new token is taken, and a revoked one is not            Each round adds and revokes one, and tries it on every
//	                                                          server. Only with --server.
//	A split finishes †                                        sluice grow must exit with 0 once the faults are over.
//
// # What it does not check
//
// These promises are left to the product's own tests and to the benchmark.
//
//	Area                    Promises
//	----------------------  ------------------------------------------------------------------------------------------
//	Storage                 That expired and deleted bytes leave the disks. The last merge of a day, which comes hours
//	                        after midnight. Healing, the archive, overrides, hung disks, the refusal of another node's
//	                        disk, a change of address, and upgrades. On all three replicas at once, only segments of
//	                        256 KiB or more are damaged.
//	Full disks, lost power  The checker causes neither. If you do, with --server, it shows that answers stay right,
//	                        but not that writes and deletions go on meanwhile.
//	Edits                   Two clients that edit one series at once, deletions of thousands of series, and that a
//	                        waiting deletion holds up no write. Withdrawals through a root that was added later. A
//	                        frozen server meets a command's request only by chance.
//	Placement               That a query asks only the shards that it names, and works while others are down. That a
//	                        scan reads excerpts. Only the answers are judged.
//	Buckets                 A store that is away for long or answers wrongly, TLS to the store, formats other than
//	                        Parquet, PromQL results, other programs' files, and the limits that export_to sets.
//	PromQL                  Instant queries, lookback_delta and tz in PromQL, the functions and operators not named
//	                        above, and the limits on a query's size.
//	Overload                The order of writes, that exports yield to writes, the limits on a request's size and on
//	                        connections, and crowds of slow readers.
//	Files                   Importing tables, but for one form of CSV. --plan, the guards such as --min-samples, and
//	                        restores of partial or expired backups. Native, Arrow and CSV files are read only by
//	                        sluice verify.
//	Operating               Lists of label names, status, sluice cancel, logs, alerts and most metrics, and the drain
//	                        after SIGTERM.
//	Security                The rights and limits of tokens, the guards on status, cancel and profiles, the refusal of
//	                        foreign certificates, the guards of a node without credentials, and renewal.
//	Time                    How long a fault pauses an export or a write, and how soon the lead leaves a slow replica.
//	Scale                   The full tree, and stores of more than some millions of samples.
package check
