# Judging responses as they stream, through relays

**Problem.** The product's tests share its encoders, label order and checksum, so a mistake there would agree with itself. A check from outside
has to judge billions of samples in bounded memory, and cut links between processes on one machine.

## The record

| Option | |
|---|---|
| Log every sample, and judge afterwards | Thirteen runs read 2.8 billion samples; at 16 bytes each that is 45 GB. |
| Compare checksums only | Cannot allow for writes in doubt, and names no sample. |
| **Lay out all samples first, and judge while reading** | 32 bytes a sample that may be written. Requests are logged without their samples. |

A gap is named only in the trailer, so the audit keeps the first absent and the last shown time of each series until then.

## Partitions

Packet filters need root and Linux. Instead each node has a topology file of its own, in which its peers are relays in the checker. The
price is that a relay's kernel acknowledges what it holds back, so TCP's own timeouts are not tested.

## What it found

In 75 minutes with 5,671 faults, no sample was lost, doubled, changed or invented. Two faults were found and fixed:

- The error for a contested sample cut long labels short, so it could not be settled from the error.
- A draining root could end an ndjson export with half a line before the error.

Later, in 283 minutes with 29,852 faults on one machine, the same held. But the new probe of overload showed that a refused query lost its place in the queue, in 31 of 32 contests:
when it had a regular expression, and when it waited for the memory of a long ndjson line. After the fix it kept it in 12 of 12.

Refilling one long series is slow: a million samples 15 s apart took 1.7 s of the replica's CPU.

To see that real losses show, all three disks of a shard were rolled back by 3 s under the checker. It reported 4,907 series that lacked saved samples,
counted over all responses.

## Wrong guesses

- The overload probe first used only plain exports, and on most servers never saw a contest. Stalled readers use up the connections first, which leaves room for
  one waiter at most. Queries with a long regular expression fill a server with two to five, so the probe now uses both.
- Cancelling all clients at the end of a round would have hidden a request that hangs. They now must finish.
- Two storage nodes without streams once held memory a second after a cancellation. Repair shares that gauge, and was the likely cause,
  but the run had not recorded it. The probe now does, and is made again only if repair fetched data meanwhile and nothing else is busy.

## Edits and mended damage

A deletion breaks the record's rule that a sample, once saved, must appear in every later export. Teaching the audit of every export about edits in flight would have
loosened it for all samples. So edits have series of their own, each with one client that makes one request at a time and never repeats it. A request
without an answer may take effect at any later time, so it allows one more value for good, and after two of those the client starts a new series.
Their deletions go to every shard, so the other clients' exports cross edits all the time.

The checker used to replace a damaged disk, since damage that nobody had read was a second bad disk in waiting. It now waits for the scrub, and keeps
the disk. Its first run found a replica that never got ready: an entry could not be applied over a damaged file, and the peers would not mend that
file because they had applied later edits. Neither the store's tests nor the shard's simulation had shown it.

## PromQL, and the check after the log

**Problem.** `sluice reference` shares the engine, so it shows that the tree changes nothing, but not that a result is right. Prometheus's engine rounds sums differently, so comparing
with it needs a tolerance, which would hide one small series that is counted twice. The checker therefore has a small evaluator of its own, with exact sums. A point is
absent, present or unknown, and a write in doubt makes everything that depends on it unknown. A response is held until it ends, since only then is it known which writes could show in it.

| Found | How | Outcome |
|---|---|---|
| `label_replace` and `label_join` killed 64 MiB servers, and kept a root busy for 29 s after a hang-up. | About 50 costly queries by hand, from six clients each. A pattern of 3,000 groups gives each of its threads 6,000 positions, and a chain of steps kept a buffer for each. | They reserve their memory, and can be cancelled. |
| A storage node's stop in good order failed writes with 503, beside deletions: 4 in 71 stops. | The history, since the checker allows any 503. | A deposed leader now answers for its entries, but 5 writes in 19 stops still failed. A server that had been idle called the closing node, and took its refusal for an unknown outcome. With a code of its own for that, none failed in 59 stops. |
| `avg` was one bit off the exactly rounded mean. | The first run. | It divides the rounded sum, as Prometheus does. The manual was wrong, and the checker holds it to that rule. |

Three things that looked like findings or passes were not:

- A planted fault, which dropped the rest of a block after a cursor, survived the first version. A line of ndjson is a whole series, so a cut response always resumed between two series.
  With resumes from a random point inside one, it was caught 7 times in 90 s.
- One shard waited for good (seed 41). The checker had emptied two disks while one of them was still fenced, so both rightly refilled from the third. Giving them their own disks
  back then made two old disks, which the guarantees exclude. That fault now waits until the fence is lifted.
- A build with the race detector showed no race in 165 faults, but the overload probe took a root past its cap of 1 GiB. The detector's own memory is in no ledger.

| Commit | Seeds | Where | Minutes | Faults | Violations |
|---|---|---|---|---|---|
| 4bcb9b1 | 11, 12, 13 | One shared machine, with wrong clocks | 46 | 4,092 | 0 |
| From 679a4c6 to 32b9af8 | 21, 31, 41, 51, 52, 71, 72, 81, 82 | The same | 98 | 7,760 | 1, the checker's own |
| 924ccf4 | 1155, 1156, 1157 | One 8-core virtual machine each | 19 | 1,984 | 0 |
| 924ccf4 | 11, 12 | Two checkers at once, on one cluster of four machines | 6 | 41, of which 20 were power cuts | 0 |
| 1dbc6fa | 91, 92, 93 | One shared machine, with wrong clocks | 23 | 2,020 | 0 |
| 1dbc6fa | 2155, 2156, 2157 | One 8-core virtual machine each | 24 | 2,285 | 0 |
| 1dbc6fa | 21, 22 | Two checkers at once, on one cluster of four machines | 7 | 28, of which 20 were power cuts | 0 |
| 69fd32d | 3155, 3156, 3157 | One 8-core virtual machine each | 9 | 900 | 0 |

## Buckets, placement and the list of what was not checked

**Problem.** A wrong clock could once erase a shard although 16,000 faults had found nothing, because retention was listed as not checked. So this time the work began with that list and with the new features.

| Promise | Choice | Why |
|---|---|---|
| An export to a bucket is whole, whatever happens to its client | Read the Parquet files with a library, and pass them through the same audit as any response. | `sluice verify` shows only that files fit their trailer. Two runs that race see different writes, and each gives a sound trailer. Each run asks for its own end time, so the manifest says which audit applies. |
| `--shard-by` changes no answer | Write stand-ins for the generated series. | Such a cluster cannot generate any. The stand-ins are finite, so the probes of cancellation and overload are left out there. |
| Writes go on with one replica away | A phase of its own, in which the faults last until every server has saved a write. | In a storm, faults end by themselves, so a write that only waited for that would pass. |
| Three damaged replicas mend each other | One bit in each segment of 256 KiB or more, in a different third on each replica. | One bit can take all of a small segment, and the manual assumes that no sample is damaged everywhere. |
| The last backup decides a restore | Back up the edited series after each round, and restore all those at the end. | The early backups are full of samples that must not come back. |

To see the new checks fail, they were run on planted faults. A replica that does not call a new process back was caught 3 times in 60 s. A selector that asks only its first value's shard, a `sluice delete` that
sometimes does nothing and a restore that ignores the order of backups were planted together, and broke five promises 168 times in 40 s. Unit tests plant the faults of folders, look-backs and writes.

| Found | How | Outcome |
|---|---|---|
| A rolling restart of two roots failed an export, while the other root had been ready for 16 s. | Seed 109, on servers of 64 MiB. A join had worked for 32 s without a record, and that time counted as time without an answer. | Work renews the patience. The same fault was in surveys, writes, in-cluster exports and a parent's wait for replicas. |
| `/api/v1/query_range` refused a request in Sluice's envelope, which Prometheus's clients cannot parse. | Seed 109 again, from a small root that woke from a pause. | A refusal comes in the envelope of its route. |
| With a follower cut off, one server's write took 8 s and the next one's 5 s. | The history, since the check allows `--patience`. | It fits a fault that 1ce3a06 had just fixed: a server kept its route through a follower for 30 s. In the later runs the slowest such write took 2.7 s. |
| A scrub had not finished after 90 s. | The first run, after 83 faults. A pass then included the comparison with the peers. | That comparison had just been given a loop of its own, for its cost. |
| Under steady load the lead moved four times in a minute, and the log gave no reason for two. | The logs of that run. | A hand-over names its cause, and a store that is slow only while it leads stays benched for longer each time. |

The last runs left one miss. With every data file of two replicas damaged, one of them was not ready after 90 s (seed 214). Its log shows 227 files mended, of over 380, and it was still mending when it was stopped. The machine's load was
about 60 on 8 cores. From a copy of the disks, with the same binary on a quieter machine, it mended 314 files and was ready in 6 s. So it seems slow and not stuck, but that trial was also a restart. The limit was not raised.

Two runs were ended by the checker's own fault: a second checker on the machine started its cluster for the restore on the port of a node that was down. One of them counted that stranger's 82 answers as violations.
Another alarm was a range query that ran out of memory after its first series. The manual allows that, and the answer names the cause before it is cut, but the checker read only the cut. It now reads the cause.

A further alarm was false. A sum of both infinities is a NaN whose sign depends on the processor. ndjson hides that sign and Parquet shows it, so computed NaNs now count as alike. Saved ones are still compared by their bits.

| Commit | Seeds | Where | Minutes | Faults | Violations |
|---|---|---|---|---|---|
| 0b6a15d | 101 | One 8-core virtual machine | 2 | 83 | 1, the scrub |
| de12163 | 102, 103 | The same | 7 | 510 | 305, all the false alarm |
| a24c86b | 104 to 107 | The same, and a shared 32-core machine | 38 | 2,728 | 0 |
| 236aac1 | 108, 109 | One 8-core virtual machine | 43 | 2,526 | 1, the rolling restart |
| a24c86b | 11, 12 | One cluster of four machines | 25 | not counted apart | 0 |
| 1ce3a06 | 110 | The shared machine, with wrong clocks | 13 | 1,026 | 0 |
| 3b0452c | 109 | One 8-core virtual machine | 7 | 741 | 1, the envelope |
| 31c4441 | 21, 109, 201, 202, 204 | All three places; stopped for a newer commit | 20 | 1,476 or more | 0 |
| a905bc6 | 211, 212, 214 | The shared machine; the first two with wrong clocks | 69 | 5,182 | 82, all from the port that was taken |
| a905bc6 | 109, 214 | One 8-core virtual machine | 51 | 3,028 | 2: the slow mend, and the query without memory |
| a905bc6 | 22 | One cluster of four machines | 27 | 1,156, of which 70 were power cuts | 0 |
| 1acf3a9 | 221, 222 | The shared machine, and a virtual one | 12 | 1,196 | 0 |

The run on four machines also had 40 full disks and 10 partitions. The six runs on a905bc6 together judged 6.2 billion samples.

## Withdrawals, readiness, a store that fails, and resumes

**Problem.** The workload did not reach the newest promises. Nobody withdrew a request but by chance, the store never failed, nobody read a bucket during a commit,
all peers seemed to be one machine, and most exports ended in the future, where a resume compares nothing.

| Planted fault | Caught |
|---|---|
| Shards ignore their lists of withdrawals | 118 times in 90 s |
| A commit puts up no guard | 7 times in 90 s |
| A damaged part gets a CRC that fits | 13 exports in 90 s, and 7 large ones |
| A resume keeps the ranges that have changed | Once in two rounds, and only after the checker wrote late samples between the two runs. Most interrupted exports have saved nothing yet, so this check is thin. |
| A replica with damage is ready | 3 times in 9 s, with disks replaced in turn. Twelve such replacements had lost no sample, so the checker now probes readiness itself. |

**Found.** A replica whose files were all damaged was not ready after two minutes (seed 2). The first guesses were a timeout on a peer and a wait for memory, since some stalls took about 30 s.
Its stack showed the mend at work, listing what the neighbours of a damaged segment hold. Where a neighbour was damaged too, it tried again for each day of the range and each series, and the checker's samples span 57 years.
It now goes on with the next series. Before that, the mend in a test of 71 KB read 500 MB.

These runs were on four unreleased builds between commits 3d8839f and 4bb6dd0, which the history does not keep.

| Build | Seed | Store, and query servers | Minutes | Faults | Violations |
|---|---|---|---|---|---|
| The first, without the new checks | 1 | SeaweedFS, 64 MiB | 3 | 177 | 0 |
| The second | 2 | MinIO, 64 MiB | 4 | 337, of which 232 in the store | 1, the mend |
| The third | 2 | The same | 7 | 640, of which 324 in the store | 0 |
| The fourth | 6 | SeaweedFS, 128 MiB, four shards | 7 | 953, of which 414 in the store | 0 |

All ran on 8 cores of a shared machine.

## Splits, caches, tokens and backups

**Problem.** The checker knew a fixed number of shards, asked no long question twice, and restored only exports.

It now learns each series' shard anew for each count, and splits a shard during a storm. Only that shard's three spares are started, so the checker knows the replicas without reading the map.
Editors repeat a dashboard around their edits. With results that never go stale, a run of 15 s had 4,224 violations. With lists that ignore edits it had 17.

| Seed | Cluster | Splits | Minutes | Faults | Violations |
|---|---|---|---|---|---|
| 502 | Two shards | 5 | 3 | 161 | 0 |
| 503 | One shard, by `group`, with wrong clocks | 5 | 5 | 557 | 0 |
| 504 | Two shards, and MinIO | 5 | 3 | 696, with those of the store | 1, the checker's own: it replaced a much longer export without `--overwrite` |
| 504 | The same, with that corrected | 5 | 4 | 863 | 0 |

Scripts outside the repository added what the checker lacks: machines whose disks lose power, healing, TLS, the archive and an upgrade from fd531f7c.
Their 13 whole runs had 89 splits, 82 faults and 23,857 reads that were compared with an exact model, and no wrong answer. All ran on unreleased builds, on a shared machine.

**Found.** No storm found a bug. Each came from one plain procedure, or from a comparison:

| Bug | How |
|---|---|
| A shard deleted half its series on hearing of a split that its disks did not have. | The manual's way back to copies of all disks, with spares that were added later and so had no copy. |
| [A selector panicked](bugs/a-selector-panicked-at-the-end-of-a-column.md). | Random queries beside the last release, on 80 days of evenly spaced samples. |
| [Long queries waited for old nodes](bugs/long-queries-waited-for-old-nodes.md). | Every answer was right, but the clients slowed down during an upgrade. |

So after a new feature, go through the manual's old procedures before running longer storms.

## The load and the faults

The marks † and ‡ show what is left out with `--server` and with `--shard-by`.

| | |
|---|---|
| Writes | Remote write 1.0 and 2.0 to any query server: live, backfill, shuffled, repeated, abandoned, and rival values at once. Forbidden samples, special values, odd labels, times around 1970, and series of 2 to over 65,536 samples. |
| Edits | Four clients write, replace and delete ranges of their own series, and read each change back, also in a dashboard whose answers were remembered before. One uses `sluice delete` and `sluice import --replace`. Another hangs up, withdraws its requests, and delivers them later, also after their epoch has ended. |
| Reads | Fast, slow, small and cancelled exports over HTTP, with steps, look-backs, calendar days, key ranges and `allow_partial`. `sluice export` to a pipe and to files. Remote read, and lists of series and of label values. |
| Exports to a bucket | From the client and with `--in-cluster`, also over an earlier export. The client is killed and resumed, raced by a second one, or frozen until the second has ended. A reader watches meanwhile. Some exports have 16 days of generated series. |
| Faults of the store † | A proxy refuses one request in 100, loses the answer to another, and flips a bit in 8 parts in 100. |
| PromQL | Random aggregates, rankings and joins, through `/api/v1/query_range` and through exports that are cut and resumed. |
| Splits † | `sluice grow` runs during the faults, which strike its spares too. It is killed, and run again. |
| Faults on any node | Kill, SIGTERM, pause, a partition in either or both directions, reset connections, a slow link. |
| Faults of a setting | One node with another retention, another `colocate` or a wrong clock. A second process under a replica's name. A retention of two days on all replicas by mistake, which is then corrected. |
| Faults on a disk | Wiped, rolled back, swapped for an old copy, killed while it refills. Bits flipped on one, two or all three replicas. |
| Beyond a quorum | Two or three replicas, four query servers, a third of all paths, or the whole cluster. A peer wiped while a replica is fenced. All three disks replaced in turn, as soon as `/-/ready` allows, while one has new damage. Two replicas on empty disks, which then get their own back. |

Each shard, and the query servers together, have one fault at a time. Every second round goes beyond a quorum, but a shard never loses two
disks for good. After each round the checker writes with a replica of each shard away, reads everything, tests cancellation and makes a backup.
At the end it overloads each root, and restores the backups into new clusters.

## How each promise is judged

| Promise | How it is checked |
|---|---|
| A saved sample is in every later export, with its bits | Every response, cut ones too, is walked beside the samples that were answered before it was sent. |
| No sample comes twice, and all come in order | Each series and time against the one before. |
| Only what was sent and asked for is shown | Each sample must have been sent, and fit the selectors, the range and the shard. |
| A refused value is never saved or shown | The answers about a series and time must fit one saved value, and later exports must show no other. |
| A write's answer says what was saved | 204 only with all samples counted, 400 only for rivals and for expired or forbidden samples, and otherwise 503. |
| Writes go on with one replica away † | While one of each shard is down, frozen, slow or cut off, every query server must save a write within `--patience`. During a restart with SIGTERM, no write may fail. |
| Steps give Prometheus's points | The look-back, calendar days and all six aggregates are computed from the record, to the bit, where no write is in doubt. |
| PromQL gives the points that the saved samples make | The checker evaluates each query on its record, with exact sums, and compares bits. It skips the points that a write in doubt could change. |
| A trailer is right | Counts and checksum are computed from the samples. |
| A response ends in a trailer, or fails visibly | Strict JSON, no clean end without a trailer, statuses that fit the codes, exit statuses that fit the last line. |
| Partial results are opt-in, and name their gaps exactly | All that is absent lies in a named gap, nothing shown does, and the gap is fetched with `shards` and `shard_count`. |
| A resumed export has no gap or duplicate | Each continuation is judged from its position. Resumed native, Arrow and CSV files must verify. Resumed Parquet of a range that has ended must hold what was saved between the two runs. |
| A folder or bucket with a manifest holds one whole export | It must be that of a run which exited with 0, if one did. Its Parquet files are judged sample by sample, and `*.parquet` must match no other. |
| A bucket can be read while its export is replaced | Once there is a manifest, there always is one. `*.parquet` must be its files, or include a guard. |
| Generated data matches the reference ‡ | Trailers against `sluice reference`, also for `rate`, `stddev`, `quantile` and subqueries. |
| Exports and queries go on around one bad node of a tier or shard † | In rounds within a quorum, an unharmed server may fail only for memory. |
| Everything recovers once faults end | Nodes get ready, fences are lifted, requests end and all data is readable, within `--patience`. |
| No node crashes or passes its cap † | The process and its cgroup's count of kills, before each stop. |
| Cancellation frees every tier in 1 s †‡ | Every node's gauges, after the load and after five exports and two long queries hang up. The probe waits until no replica is catching up, and is never repeated. |
| A refused query keeps its place †‡ | Stalled exports fill a root until it refuses one. No newcomer may get in while that one waits in vain. Probes in which no queue forms don't count. |
| A list has every saved series or value, once and in order | `/api/v1/series` and `/api/v1/label/NAME/values` against the record. |
| Retention refuses what has expired, and a mistyped one can be taken back † | An answer must count just the expired samples of its write. Once the setting is corrected, every hidden sample must be back. |
| An edit shows in every later export, and nothing else goes | A series must show what the last answered request left, or what one without an answer would. A command that exited with 0 counts as answered. |
| A withdrawn request has no later effect | Any server that gets it must refuse it, and no later export may show it over a newer edit. |
| A deleted range takes writes again | A write must save exactly its samples for the times that had none. |
| The last backup decides a restore † | The last `sluice backup` is restored, and an export from each round is imported, in random order. Both clusters must agree with the record, edits included. The import gets `--lost skip` only if the manifests show that a shard [restarted too often](../docs/backup.md). |
| The scrub finds flipped bits, and they are mended † | The node must report a finished pass and no damage, and the damaged files must be gone. The disk then stays in use. |
| A replica that knows of damage is not ready † | Its `/-/ready`, between two readings of its metrics that show the same damage. |
| A second process of a replica's name is refused † | It starts on a copy of the disk, and must not become ready. |
| A request without a valid token is refused | The routes that read or change data, with no token and with a wrong one. Only with `--server`. |
| A new token is taken, and a revoked one is not | Each round adds and revokes one, and tries it on every server. Only with `--server`. |
| A split finishes † | `sluice grow` must exit with 0 once the faults are over. |

## What it does not check

These promises are left to the product's own tests and to `sluice-bench`.

| Area | Promises |
|---|---|
| Storage | That expired and deleted bytes leave the disks. The last merge of a day, which comes hours after midnight. Healing, the archive, overrides, hung disks, the refusal of another node's disk, a change of address, and upgrades. On all three replicas at once, only segments of 256 KiB or more are damaged. |
| Full disks, lost power | The checker causes neither. If you do, with `--server`, it shows that answers stay right, but not that writes and deletions go on meanwhile. |
| Edits | Two clients that edit one series at once, deletions of thousands of series, and that a waiting deletion holds up no write. Withdrawals through a root that was added later. A frozen server meets a command's request only by chance. |
| Placement | That a query asks only the shards that it names, and works while others are down. That a scan reads excerpts. Only the answers are judged. |
| Buckets | A store that is away for long or answers wrongly, TLS to the store, formats other than Parquet, PromQL results, other programs' files, and the limits that `export_to` sets. |
| PromQL | Instant queries, `lookback_delta` and `tz` in PromQL, the functions and operators not named above, and the limits on a query's size. |
| Overload | The order of writes, that exports yield to writes, the limits on a request's size and on connections, and crowds of slow readers. |
| Files | Importing tables, but for one form of CSV. `--plan`, the guards such as `--min-samples`, and restores of partial or expired backups. Native, Arrow and CSV files are read only by `sluice verify`. |
| Operating | Lists of label names, status, `sluice cancel`, logs, alerts and most metrics, and the drain after SIGTERM. |
| Security | The rights and limits of tokens, the guards on status, cancel and profiles, the refusal of foreign certificates, the guards of a node without credentials, and renewal. |
| Time | How long a fault pauses an export or a write, and how soon the lead leaves a slow replica. |
| Scale | The full tree, and stores of more than some millions of samples. |

## All features at once, on machines that lose power

**Problem.** Healing, splits, nights, backups and the archive had mostly been checked apart, and the ways out of a forked map never from outside.

**Method.** A model that had not written the code made scripts outside the repository. Each of nine machines was a network namespace with an ext4 disk in memory, which dropped unsynced writes at a power cut.
The cluster had TLS, named tokens, 1,500 to 9,000 series, and four of its seven days archived in MinIO. Live writes, late readings, replacements and deletions ran beside exports, PromQL, backups with `--keep`, and nights with `--if-changed` and `--table`.

Each value names the request that wrote it. For every sample, a read must show the last change that had ended when the read began, or a change that overlaps it.
A night's files, the table as pyiceberg reads it, and a backup restored into a new cluster are each judged as a read that ran while their job did.
Every run also corrupts its own record in 12 ways, such as a lost sample, a revived one and a stale night. All were caught.

| Five runs, on commits from cbf88cf3 to 01f11a95 | Count |
|---|---|
| Requests | 25,187 |
| Samples written, and samples judged | 25 million, and 473 million |
| Exports by HTTP; nights read, each also from the table | 11,231; 612 |
| Backups made, and restored | 159, and 25 |
| Faults, of 19 kinds; splits | 115; 31 |
| Wrong answers | 0 |
| Waits beyond the check's limit | 2 |

One wait was the repeated copy below. In the other, MinIO on the saturated machine was silent for over 4 s at a time, and nights and a backup failed with that error. A sixth run was stopped at the override below, and its record was not judged.
Sixteen runs aimed at single procedures added 37,312 requests, 18 overrides after a power cut, 18 replicas that stood in for a dead one, and five forks of the map.

| Found at those commits | How |
|---|---|
| **A forked map lost data.** The returning line's layout unseated a shard's three sound replicas, and exports said `complete` from the old disks. The right `--keep-map` then refilled the sound replicas from those disks. | Six drained machines booted on their first disks, cut off from the rest, and healed one replica among themselves before the links returned. Both runs lost data. Without that heal, none did. |
| `override --all` exited with 0, and left one shard waiting. | A power cut after which a rack stayed dead. The server failed to reach one running replica. |
| A learner copied its whole shard nine times in 166 s, and got its seat only after the clients had stopped. | It had lost that same seat under a second before. This happened once, and 19 aimed tries did not repeat it. |
| A forked map stopped all named tokens, and the status did not say so. | A machine returned that a restore had left behind. |
| With an archive, `backup --keep` exited with 1 while one replica was down. | Day files were due for removal. The backup itself was whole. |

**Wrong turns.** With the disks on the shared machine's saturated device, a restart took over a minute and no wait could be judged. The check also first took a replica that had left `voters` for replaced, though a fenced one leaves that list too.
So these five runs awaited a heal only beside the eight machines that died around a split.
