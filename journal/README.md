# Journal

One file for each key decision: the problem, the options with their figures, the choice, and what failed. Figures here are from the time of
the decision; [Performance](../docs/performance.md) has the current ones. The entries use the words of the architecture's [glossary](../docs/architecture.md#glossary).
The first release is commit dc8c9cd, and the second is commit a9136c6.

[Bugs](bugs/README.md) have a file each, with the case, the cause, the fix and its test.

A † marks an entry of which a later one has replaced a part; its first line says which part. Entries that are wholly [replaced](#replaced) come last.

## The tree

- [Memory from a request's first byte to its last](memory-from-first-byte-to-last.md): a request owns its handler's memory, and a guard sheds load near the cap.
- [Own frames on shared links](own-frames-on-shared-links.md): the protocol between nodes, and why it is not a library's.
- [Requests that can grow](requests-that-can-grow.md): adding a field without stopping the cluster.
- [Switching where the merge runs dry](switching-where-the-merge-runs-dry.md): replacing a dead or frozen node in the middle of a stream.
- [Telling a slow node from a busy one](telling-slow-from-busy.md): when a node that still answers is worth replacing.
- [One state machine for spares](one-state-machine-for-spares.md): those two sets of rules, in a form that can be tested alone.
- [A slow scan sends its frames on time](a-replica-at-half-speed.md): why a replica at half its speed went unnoticed, and cost an export 47%.
- [A witness, or two data streams](witness-or-two-streams.md): how the second replica confirms the first.
- [Reading two replicas across an edit](reading-across-an-edit.md): a replica that missed a deletion must not bring the samples back.
- [Which two replicas a leaf may read together](pairing-replicas.md): each stream must acknowledge the other's shard, history, vote and incarnation.
- [Asking the third replica](asking-the-third-replica.md): a sample that only one of two holds.
- [Windows that follow the reader](windows-that-follow-the-reader.md) †: large buffers for fast clients, and small ones for slow clients.
- [Slow readers in crowds](slow-readers-in-crowds.md): 1,000 clients on one root.
- [Pacing the starts of queries](pacing-starts.md) †: keeping writes fast while 200 exports begin.
- [A long export in the memory of a short one](flat-memory.md) †: why peaks grew with the size of an export.
- [Mechanisms that earn their place](mechanisms-that-earn-their-place.md) †: a test for each tuning rule, and how small queries get ahead.
- [A bound on the bytes in flight](a-bound-on-the-bytes-in-flight.md): large frames and short queues, so that exports are fast and writes come first.
- [A roll call for a lost machine](a-roll-call-for-a-lost-machine.md): moving a hundred inputs in one timeout.
- [Small queries ask few shards](small-queries-ask-few-shards.md): placing series by one label, and the directory of values that lost to it.
- [Pools in place of classes](pools-in-place-of-classes.md): each use of memory owns some bytes, and has one queue.
- [Forty queries at once](forty-queries-at-once.md): why memory alone let an overloaded cluster answer nothing.
- [A herd waits for its answers](a-herd-waits-for-its-answers.md): keeping probes quick behind thousands of senders.
- [A query keeps its count of shards](a-query-keeps-its-count-of-shards.md): how reads, writes and clients follow a split, and what else stopped at twice the size.
- [Reading in one's own site](reading-in-ones-own-site.md): each site's tree, the nearest witness, workers and clients.
- [Answers without a quorum](answers-without-a-quorum.md): unconfirmed reads, and partial PromQL by running again.
- [Learning how late answers come](learning-how-late-answers-come.md): false suspicion on a busy fleet.

## PromQL

- [PromQL as sorted streams](promql-as-sorted-streams.md): the whole language, in bounded memory and resumable.
- [Series that come to have the same labels](series-that-come-to-have-the-same-labels.md): a plan assumes that its series agree on the labels that it erases, and asks storage first.
- [Sums that ignore the tree](exact-sums.md): the same bits, whichever node added what.
- [Steps that follow a calendar](days-of-a-calendar.md): local days of 23 and 25 hours.
- [A zone travels with its rules](a-zone-travels-with-its-rules.md): machines with different releases of tzdata.
- [One cutoff for a result](one-cutoff-for-a-result.md): retention that differs between shards, or moves during a query.
- [Telling a user that the look-back is too short](a-lookback-that-is-too-short.md): meters that report seldom must not silently drop out of a sum.
- [A look-back for the cluster, and meters that move](a-look-back-for-the-cluster.md): a default that clients pin, a warning in queries, and what it costs to count a moved meter once.
- [No request is half understood](parameters-that-would-be-ignored.md): refusing bodies and parameters that would be ignored, and renamed metrics that would count twice.
- [Remembering results, and no roll-ups](remembering-results.md): what shows that a cached result still holds, and why versions come before tallies.
- [A year of minutes](long-ranges.md): what each change gave a long range's first query, and where the rest goes.
- [Heavy PromQL](heavy-promql.md): where four heavy queries spent their time, what each change gained, and the limit.
- [Joins on the leaves](joins-on-the-leaves.md): the root sends a table down as runs of steps, and merges only where it cannot.
- [Sharing work between viewers](sharing-work-between-viewers.md): one computation for identical queries, and ranges that slide within a day.
- [Months and time-weighted means](months-and-time-weighted-means.md): calendar steps, what `twa` costs, and `sluice eval`.

## Samples and storage

- [Samples are stored as bit-packed decimals](decimal-codec.md): version 1 of chunks.
- [Chunk version 2, for real readings](real-readings.md): values that a gateway has multiplied.
- [The codec's loops are generated AVX-512 assembly](vector-code.md): decoding and checksums.
- [Generated series are numbered in key order and dealt to shards](generated-series.md): 1.5 billion series without storing them.
- [Own segments, not Pebble](own-segments-not-pebble.md) †: why the store has its own files.
- [A key is written once](a-table-of-series.md) †: the store names series by number.
- [A segment for each day](a-segment-for-each-day.md): the layout over a year, splitting old stores, colocation, and when a day is merged.
- [An empty day needs no check](empty-days-need-no-check.md): backfill in random order, and samples from the future.
- [Deleting samples, and dropping series through the log](dropping-series-through-the-log.md) †: tombstones, removing keys, and mending a damaged file.
- [Nothing waits behind a deletion](deletions-never-wait.md) †: limits that stopped writes, and when a disk counts as full.
- [Joining fragments without decoding them](joining-fragments.md): reading a day that is stored in several parts.
- [Reading a cold disk](reading-a-cold-disk.md) †: read-ahead for a scattered 2% of the series.
- [A local day from a full node](a-local-day-from-a-full-node.md): the nightly export cuts two days of UTC, one of them not yet merged.
- [One replica salvages](one-replica-salvages.md): it applies its whole log, and only then drops what nobody can read.
- [Provisional mends](provisional-mends.md): a mend from a peer that is ahead can be undone until its entries are durable.
- [Deletions on a replica that lags](deletions-on-a-replica-that-lags.md): its memory, the days that it rewrites, and when a sweep runs.
- [Short scans](short-scans.md): what each of a job's 128 ranges costs a storage node, warm and cold, and the warning that names `--colocate`.
- [What a scan passes over](what-a-scan-passes-over.md): the cost of waiting deletions, ended series and lists of labels.
- [Costly regular expressions](costly-regular-expressions.md): ending them with their client, and keeping them from holding up writes.
- [Matching with a table](matching-with-a-table.md): why patterns compile to a bounded DFA, and not to Prometheus's matcher or to a bitmap of series.
- [Excerpts](excerpts.md): a copy of a nightly job's series, how the cluster learns the job, and what each range of keys still costs.
- [A memtable of lines](a-memtable-of-lines.md): samples stay integers from the log to the day's chunk, seals come half as often, and they rest.
- [Stubs for archived days](stubs-for-archived-days.md): why archiving is a local merge that compares each series, how a scout batches reads, and how attaching goes through the log.
- [A series in 300 bytes, and shards of 20 million](a-series-in-300-bytes.md) †: leases, parallel seals and replay, and the cliff that remains.
- [Half lines, even seals and a quicker replay](half-lines-and-even-seals.md): two thirds of a machine's load, why writes stopped, late samples and slow meters.

## Writes and recovery

- [Mending from stores that were set aside](mending-from-stores-that-were-set-aside.md): what a store in `damaged` may supply.
- [Epochs of the layout](epochs-of-the-layout.md): telling the running line from one that a return to copies has abandoned.
- [Declaring an edit](declaring-an-edit.md): how a leader keeps a late deletion or replacement from changing later writes.
- [Labels that tell senders apart](labels-that-tell-senders-apart.md): what OTLP and the line protocol may leave out, and what not.
- [Each shard is an ordered log](an-ordered-log.md): Raft in place of a vote on each sample, with the two side by side.
- [Followers commit, so reads never wait for an election](followers-commit.md): where this Raft differs from the textbook.
- [Recovering without trusting a disk](recovering-without-trusting-a-disk.md) †: how a replica rejoins, when its disk may be an old copy.
- [Noticing two bad disks](noticing-two-bad-disks.md) †: roots as witnesses, and leaps of the term.
- [Proving that a cluster continues a copy](proving-continuity.md): one test for backups, nights, tables and refills, with "unknown" as an answer.
- [Finding the map](finding-the-map.md): how nodes follow it when all their first machines have gone.
- [Judging a move](judging-a-move.md): dead disks and broken links in healing, drains and growth.
- [A manifest on a full disk](a-manifest-on-a-full-disk.md): freeing room where no new block can be had.
- [Keeping a server's floors](keeping-a-servers-floors.md) †: what a query server has confirmed, in memory and on its disk.
- [Tickets for late requests](tickets-for-late-requests.md): plain edits and admin commands name the state that they were decided on.
- [Silence gives up nobody](silence-gives-up-nobody.md): who must answer before the map goes on, and a rule for overrides that was withdrawn.
- [One proof before a disk is erased](proof-before-erasing.md): what is kept if that proof fails.
- [Dangling stubs](dangling-stubs.md): replicas that point at removed files of the archive.
- [Spares and learners](spares-and-learners.md): a scheduler that can only waste a copy, and a disk that is emptied only on the voters' word.
- [A map that outlasts old disks](a-map-that-outlasts-old-disks.md): Paxos for members that may forget.
- [Lineage in the map, with a copy on each disk](lineage-in-the-map.md): why `lineage.json` stays, and how a loss is acknowledged.
- [Histories and reseeds](histories-and-reseeds.md): one recorded fact in place of eras, branches and adoption.
- [A log for thousands of replicas on one disk](a-log-for-thousands-of-replicas.md) †: cheap syncs, full disks, and no heartbeats.
- [Leaders that move](leaders-that-move.md): taking the lead from a slow replica, and spreading leaders evenly.
- [A relay to a dead leader](a-relay-to-a-dead-leader.md): why cutting a machine off stalled writes for nine seconds.
- [Taking back entries that nobody has room for](taking-entries-back.md): getting a shard out of full disks.
- [Discarding nothing on a guess](discarding-nothing-on-a-guess.md) †: an old machine that boots, overrides and read errors must destroy no good data.
- [Mending from a peer at any place in the log](mending-from-any-peer.md): repairing damage while edits go on, or when all three replicas have some.
- [What a mend may cost](what-a-mend-may-cost.md): fetching only what was lost, mending on a full disk, and turns between purges and splits.
- [Comparing replicas while they are written](comparing-replicas.md): finding differences that checksums miss; refills and scrubs that resume.
- [What "ready" means](what-ready-means.md): replacing two disks in turn must not destroy the last good copy.
- [What may be kept for a peer](what-a-peer-may-keep.md): a log or a snapshot gives way before writes and merges lack room.
- [Waiting for a refill's source](waiting-for-a-refills-source.md): when to begin again with the other peer, and resuming in a large file.
- [Four failures in 100,000 schedules](four-failures-in-100000-schedules.md): a replica that wins without room, a reserve that a refill lacks, and a 503 for an old sample.
- [A retry behind a deletion](a-retry-behind-a-deletion.md) †: a repeated write must not undo a deletion.
- [Edits and distant writers](edits-and-distant-writers.md): sustained edits must not starve a server that is further away.
- [Withdrawing a request that got no answer](withdrawing-an-unanswered-request.md): a command that has succeeded must have no later effect.
- [Withdrawals in the shards' logs](withdrawals-in-the-log.md): the leader decides whether an attempt still counts, and epochs bound its list.
- [Refusing a stale edit](refusing-a-stale-edit.md): a server that was itself the delay does not carry out an unnamed deletion.
- [Gathering writes](gathering-writes.md) †: one call to each shard for many requests.
- [The real night](the-real-night.md) †: a day written at Kestrel's rate, and exported under writes.
- [IDs in place of keys](ids-in-place-of-keys.md) †: writes name a series by a hash.
- [The memory of a write request](memory-of-a-write-request.md) †: bounding it before the body is decoded.
- [A root that keeps only items](a-root-that-keeps-only-items.md): less memory and CPU for each write, and the aims that were missed.
- [Two replicas agree on a retention cutoff](agreeing-on-a-cutoff.md): one wrong clock must delete nothing.
- [Uniting the old stores](uniting-the-old-stores.md): the upgrade from the first release.
- [Agreeing on a version](agreeing-on-a-version.md) †: how replicas of two releases work together, and when the way back closes.
- [Old data stays, old programs go](only-the-last-release-runs-beside-us.md): which releases may run together, recorded test data, and typed reasons.
- [A warm start](a-warm-start.md): why every replica loads its series' numbers before it is ready.
- [Cheaper writes on the root](cheaper-writes-on-the-root.md): Snappy and labels in vectors, what failed, and where a round's time goes.
- [Importing chunks](importing-chunks.md): a restore for a third of the CPU, which no old server can skip.
- [The leader compares samples, and logs its verdict](the-leaders-verdict.md): why applying reads no file, how a verdict stays right while the log goes on, and what late samples cost.
- [Copies that yield](copies-that-yield.md): how a copy fills a link without delaying writes or a night, and where disks still do.
- [Fixed pairs](fixed-pairs.md): why three machines give up stand-ins, and get their reads back.
- [Acknowledging writes during a copy](acknowledging-during-a-copy.md): an attempt that worked, and why it was taken out.
- [Long runs of version 5](long-runs-of-version-5.md): a simulation at half the cost, and what it found.
- [Where a live sample waits](where-a-live-sample-waits.md): why cheaper stages made a shard slower, and what a round's system calls are.
- [Splitting a shard](splitting-a-shard.md): why the leader waits for three whole copies and then deletes by hash, and what 800 cuts in a row cost.
- [An id for each founding](an-id-for-each-founding.md): how a shard that was formatted again is told from the first, and why an operator chooses.
- [A root's first seconds](a-roots-first-seconds.md): why a root first dials only the likely leaders, and keeps rented links between writes.
- [A line before a full link](a-line-before-a-full-link.md): requests wait before any part is sent, so an overloaded link stays useful.
- [Asking around for another map](asking-around-for-another-map.md): how former placers find the later map, and how an operator ends a fork.
- [Recording every write](recording-every-write.md): why a server syncs before each 204, its two files, and what that costs.
- [What no protocol can end](what-no-protocol-can-end.md): the assumptions of the guarantees, and what was tried against each.
- [Leading around a cut link](leading-around-a-cut-link.md): how a leader tells a cut from a death, and what relays and the status needed.
- [A new voter recovers from one peer](a-new-voter-recovers-from-one-peer.md): a proof that needs no new format.
- [The map in three sites](the-map-in-three-sites.md): why nine, eight or six placers, and what keeping a silent site's seats broke.
- [One replica in each site](one-replica-in-each-site.md): what a site is, what is refused, and how a lost one is rebuilt.
- [Leading from the first site](leading-from-the-first-site.md): where the lead belongs, what crosses sites, and what each fault of a link costs.
- [Notaries](notaries.md): how a disk proves that it is current, and why that is off by default.
- [A site that stands in](a-site-that-stands-in.md): six waits for a dead site, one behind another.

## Clients and files

- [Import accounts for every cell](import-accounts-for-every-cell.md): checks of the result in place of more rules, and a generated test.
- [Selectors that come with their scope](selectors-that-come-with-their-scope.md): one type, so that no code sees the one without the other.
- [Filling the client's link, and noticing a frozen root](stripes-and-heartbeats.md) †: several connections for one export.
- [Stuck frames and slow links](stuck-frames-and-slow-links.md): lost packets, and how many connections to use.
- [One bad file costs only that file](one-bad-file.md): a store's errors in classes, and commands that list what is not done.
- [Going around a server](going-around-a-server.md): every job beside a root or leaf that is cut off or frozen.
- [Silent parents](silent-parents.md): cancelling within a second behind a frozen server.
- [Signed admin requests](signed-admin-requests.md): the operator's token stays with its client.
- [Patience and work](patience-and-work.md): a rolling restart must not use up the time that a client waits for a server.
- [Keys go to the client as differences](packed-frames.md): fewer bytes for labels.
- [Heartbeats that pass a proxy, and a cancellation that sticks](exports-behind-a-proxy.md): what nginx broke.
- [Encoding on all cores, in order and in bounded memory](ordered-workers.md): the client's workers.
- [Tallying side by side](tallying-side-by-side.md): the client's last steps that ran on one core.
- [What an export's exit status 0 means](what-exit-0-means.md): `--resume`, checkpoints and publishing a folder.
- [Taking a replacement back](taking-a-replacement-back.md): what a local export does when it fails while it replaces another.
- [Comparing before resuming](comparing-before-resuming.md): late readings between two runs, and unfinished files that readers found.
- [The client reports its job](the-client-reports-its-job.md): alerts for a night that failed, or never ran.
- [Guards for a job that nobody watches](guards-for-a-job-that-nobody-watches.md): short nights, empty split jobs, and another cluster's backup.
- [The cluster writes the files](the-cluster-writes-the-files.md) †: how `--in-cluster` hands out tasks, and what they cost.
- [Ranges in rounds, and one task for each machine](ranges-in-rounds.md): keeping links and cores busy at once.
- [A second opinion on what a worker reports](a-second-opinion.md): one server's trouble is not the job's.
- [A CRC where the store checks it](a-crc-where-the-store-checks-it.md): what a part costs a worker, and a night its driver.
- [One record owns a prefix](one-record-owns-a-prefix.md) †: publishing in a bucket while runs race and freeze.
- [A manifest is never deleted](a-manifest-is-never-deleted.md): a commit that survives bad answers and late requests on any store.
- [What a store's answer proves](what-a-stores-answer-proves.md): empty answers, passing refusals, and how real stores differ.
- [The last backup decides a restore](the-last-backup-decides.md): corrected and deleted samples in overlapping backups.
- [Lost is not deleted](lost-is-not-deleted.md): a backup after `init` or an override supersedes nothing by what it lacks.
- [A restore asks where its backups leave doubt](a-restore-asks.md): ordering backups by the logs of their shards.
- [Borders for parallel exports, and estimates](splitting-an-export.md) †: cutting a result into equal key ranges.
- [Plans in one pass](plans-in-one-pass.md): one thinned stream in place of hundreds of probes.
- [A replica in each rack](a-replica-in-each-rack.md): placement when the machines are no multiple of three.
- [Each gap of a split export has an end](gaps-of-a-split-export.md): fetching exactly what a partial export missed.
- [Parquet pages written by the run](parquet-pages-by-the-run.md) †: why Sluice has its own Parquet encoder.
- [Parquet past the page cache](parquet-past-the-page-cache.md): when the disk is the limit.
- [Cheaper Parquet, and which readers the default serves](cheaper-parquet.md) †: encodings, Spark, and a faster `verify`.
- [Parquet near its entropy](parquet-near-its-entropy.md): zstd frames of our own, a ranked dictionary, and why not an overlapping one.
- [Arrow as a stream](arrow-as-a-stream.md): why not Arrow's file format.
- [Keeping published nights fresh](keeping-nights-fresh.md): trailers by range, tallies that replicas remember, and why a local day's first check misses its aim.
- [The nights as one table](the-nights-as-one-table.md): why the Iceberg table has its own files, and one rule that orders jobs and finds garbage without clocks.
- [One feeder from the lake](one-feeder-from-the-lake.md): a list of series is not enough; small row groups, and what each costs.
- [Import sorts before it sends](import-sorts-before-it-sends.md): a bad file saves nothing.
- [A folder means its contents](a-folder-means-its-contents.md): one way from arguments to files, for import and verify.
- [What a column is](what-a-column-is.md) †: how import tells labels from readings.
- [Checking a guessed label](checking-a-guessed-label.md) †: it must tell rows apart or never change, judged on all the input.
- [An XOR encoder of our own for remote read](own-xor-encoder.md): Prometheus's chunks, encoded on the way out.
- [Backups of day files](backups-of-day-files.md): patches found by digests, a catalog of three levels, and what tallies cost live writes.
- [Restoring through the log](restoring-through-the-log.md): workers write chunks back at 49 to 84 ns a sample, and why the ordering of old exports stays.
- [Slices of a day](slices-of-a-day.md): why an erasure rewrites 256 MiB and not a shard's day, and why patches still span the shard.
- [Import by a stated mapping](import-by-a-stated-mapping.md): why cells can only refuse, and what that costs.
- [Asking between backups](asking-between-backups.md): why a restore asks about manifests that the catalog does not list.
- [What a header leaves out](what-a-header-leaves-out.md): why no rule both takes every feed and merges none, and exports without a mark.
- [Line protocol and OTLP](line-protocol-and-otlp.md): memory for gzip, what the protocols' libraries cannot bound, and speed beside VictoriaMetrics.
- [Rights by label](rights-by-label.md): where a scope is applied, and how a limited token stays harmless on the last release.

## Running nodes

- [Running nodes without a supervisor](running-nodes-without-a-supervisor.md): how `up`, `start` and `down` find their processes.
- [Nodes by name, topologies by snapshot](nodes-by-name.md): nothing holds a pointer into a topology that can change.
- [A token for each cluster](a-token-for-each-cluster.md): who is the operator of a cluster without credentials.
- [Copies and racks: refuse or record](refusing-in-place-of-guessing-at-launch.md): what `up` and the status no longer guess.
- [Connections have slots](connections-have-slots.md): counting sockets against the memory cap.
- [Slow bodies](slow-bodies.md): senders that would hold every slot.
- [Renting links](renting-links.md): bounding the memory of links between nodes.
- [Overload in order of arrival](overload-in-order-of-arrival.md) †: fair queues, and keeping a refused request's place.
- [Scans take turns](scans-take-turns.md) †: small queries on a storage node that is short of memory.
- [What a small node can hold](what-a-small-node-can-hold.md): the ways to pass a 64 MiB cap.
- [The collector stays at its default pace](collector-at-its-default-pace.md): why `GOGC` is not tuned.
- [One switch for security](one-switch-for-security.md): TLS, node certificates and tokens come together.
- [Status through the tree](status-through-the-tree.md): asking thousands of nodes, some of them frozen.
- [Tokens that can be revoked](tokens-that-can-be-revoked.md): a set that is only united, two leases, and counting new series where a leader asks for keys.

## Speed and scale

- [The baseline](baseline.md): the commit that others are timed against.
- [The first release in figures](first-release-figures.md): what the first release measured, against more peers.
- [2,841 processes on 32 cores](a-crowded-machine.md): the whole tree on one machine.
- [Quiet sockets, and credit in bursts](quiet-sockets-and-bursts.md) †: fewer wake-ups and system calls.
- [A root that uses its cores](a-root-that-uses-its-cores.md): copying outside the merge.
- [What TLS costs](what-tls-costs.md): fewer system calls under TLS.
- [A small cluster on one machine](a-small-cluster-on-one-machine.md): the profile behind the comparison with other systems.
- [What a node pays to find nothing](what-a-node-pays-to-find-nothing.md): the cost of a small query to each node that has none of its series.
- [What a real network showed](what-a-real-network-showed.md) †: the first runs on 40 machines.
- [The night, written to a bucket by 37 machines](the-night-in-a-bucket.md) †: `--in-cluster` at full size.
- [The roofline of the night](the-roofline-of-the-night.md): each stage beside its floor, and where the rest goes.
- [A fleet ten times as large](a-fleet-ten-times-as-large.md): what would break first.
- [What version 5 costs](what-version-5-costs.md): exports, writes and queries against fd531f7c, and the map under 2,841 processes.
- [What the fixes cost](what-the-fixes-cost.md): exports, small queries and writes, beside commit 3d8839f.
- [The worker's half of the night](the-workers-second-half.md): a worker's CPU by stage, overlapping tasks and the tail, smaller pages for a slow store, and lists of series from the workers.
- [Loading a night](loading-a-night.md): files as live writes leave them, without the writes; senders without state.
- [Ranges only where they pay](ranges-only-where-they-pay.md): `--parallel` begins as one request.
- [Many short series](many-short-series.md): what an export costs for each series, and where that goes.
- [The true night](the-true-night.md): 1.5 billion stored series beside 25 million samples a second, with each stage beside its floor.
- [Lists that remember their evidence](lists-that-remember-their-evidence.md): exact lists of labels beside live writes, without reading chunks.
- [What a small query costs](what-a-small-query-costs.md): caches on loan from the ledger, and each change timed by itself.
- [A task that resamples](a-task-that-resamples.md): why a night with steps of a minute skips the leaves.
- [A fifth of the night, on all 800 shards](a-fifth-of-the-night-on-all-shards.md): short series, small queries, a midnight and a doubling, on a fleet.
- [Three turns at full size](three-turns-at-full-size.md): the last release and this one on the same 219 machines, and a second doubling.
- [Where the night's time goes](where-the-time-goes.md): the full size on the target's cores and memory, by phase and beside the limit.
- [Bulk work at low priority](bulk-work-at-low-priority.md): workers, yields, the link's target, and probes behind a herd.
- [A cheaper night on storage](a-cheaper-night-on-storage.md): blocks from the witness, edges, quiet reads, and why the cost is not halved.
- [Resampling in the encoder](resampling-in-the-encoder.md): a stepped night at the cost of a raw one, and what is left of a worker's CPU.
- [What a quiet link costs](what-a-quiet-link-costs.md): pings, and not small frames, were the chatter.
- [Few, large tasks](few-large-tasks.md): why tasks were repeated, the night's CPU beside 94bc2de8, pauses on shared cores, and paced uploads that failed.
- [Pruning shards by their filters](pruning-shards-by-their-filters.md): a query for any label reads only the shards that may have it.
- [A storm on 24 machines](a-storm-on-24-machines.md): 800 shards through a site's loss, its return and a blackout, and where the night's time goes there.
- [A crowd at the map](a-crowd-at-the-map.md): a thousand nodes that start together ask the placers of their own site.
- [A follower that seals](a-follower-that-seals.md): why a large shard held writes for ten seconds.
- [Beside the last release](beside-the-last-release.md): every turn of the manual's figures, and their methods.
- [Figures of earlier releases](figures-of-earlier-releases.md): what the manual used to report.

## Checking

- [Tests that were eased](tests-that-were-eased.md): 22 findings between two releases, and what became of each.
- [Testing each fix](testing-each-fix.md): what new testers found in the fixes of the seventh release's worst bugs.
- [Steady tests of priority](steady-tests-of-priority.md): timing requests from the cluster's own core, and what the system then fails.
- [Restoring the eased tests](restoring-the-eased-tests.md): what each had stopped asking, and the bugs that showed again.
- [Simulating the tree](simulating-the-tree.md): seeded schedules of faults.
- [The simulation asks for progress while a fault lasts](progress-while-a-fault-lasts.md): what the replicas' simulation could not see, and what it found once it could.
- [Walks on five nodes](walks-on-five-nodes.md): the bare state machines under rosters and reseeds, and nine faults that they found.
- [Judging responses as they stream, through relays](outside-check.md): how `sluice-check` works.
- [One machine, seven faults](one-machine-seven-faults.md): the longest waits of writes and reads beside each.
- [What the benchmark trusts](what-the-benchmark-trusts.md) †: checking every answer that is timed.
- [Test a recipe against an answer that it did not give](recipes-with-known-answers.md): four recipes of the manual that were wrong, and passed their tests.
- [What the code assumed, and which of it was wrong](what-we-assumed.md): the code, read against the libraries that it relies on.
- [Promises whose words changed](promises-whose-words-changed.md): each change, and why it does not stand in for a fix.
- [Simulations that replay](simulations-that-replay.md): a seeded Go runtime, made by an overlay, and what that gives up.
- [Quick tests, and long ones](quick-tests-and-long-ones.md): why the switch is a build tag.
- [Faults and targets in three sites](faults-in-three-sites.md): which faults have which test, and what each costs.
- [Checking the seventh release](checking-the-seventh-release.md): old data, an upgrade under load, and the scripts of earlier bugs.
- [The record of three sites](the-record-of-three-sites.md): what clients sent and got back while sites failed, checked against the promises.
- [Running the long tests](running-the-long-tests.md): the commands for the simulations and their seeds.

## Replaced

These describe designs that are gone. Their figures and failures still explain the designs that followed.

| Entry | Replaced by |
|---|---|
| [Exports yield, by the delay of tiny calls](exports-yield.md) | [A bound on the bytes in flight](a-bound-on-the-bytes-in-flight.md) |
| [Yielding to late writes](yielding-to-late-writes.md) | [Bulk work at low priority](bulk-work-at-low-priority.md) |
| [Ordering racing writes](ordering-racing-writes.md) | [Gathering writes](gathering-writes.md) |
| [Which votes a restarted replica keeps](which-votes-a-restarted-replica-keeps.md) | [Each shard is an ordered log](an-ordered-log.md) |
| [Lifting a fence takes both fencers](lifting-a-fence.md) | [Recovering without trusting a disk](recovering-without-trusting-a-disk.md) |
| [Catching up by what differs](catching-up-by-what-differs.md) | [Each shard is an ordered log](an-ordered-log.md) |
| [Digests by the minute](digests-by-the-minute.md) | [Each shard is an ordered log](an-ordered-log.md) |
| [Settling casts the lost vote](settling-casts-the-lost-vote.md) | [Each shard is an ordered log](an-ordered-log.md) |
| [Logging what was accepted, and a head without postings](logging-what-was-accepted.md) | [A key is written once](a-table-of-series.md) |
| [Sorting new series](sorting-new-series.md) | [A key is written once](a-table-of-series.md) |
| [Giving up damaged samples](giving-up-damaged-samples.md) | [One replica salvages](one-replica-salvages.md) |
| [Resampling like PromQL](resampling-like-promql.md) | [PromQL as sorted streams](promql-as-sorted-streams.md) |
| [Import reads everything first](import-reads-everything-first.md) | [Import sorts before it sends](import-sorts-before-it-sends.md) |
| [A column's role follows from a flag, its type or a known name](roles-follow-from-names.md) | [Import by a stated mapping](import-by-a-stated-mapping.md) |
| [Saved samples choose between readings](saved-samples-choose-between-readings.md) | [Import by a stated mapping](import-by-a-stated-mapping.md) |
| [A second reading is a question](a-second-reading-is-a-question.md) | [Import by a stated mapping](import-by-a-stated-mapping.md) |
