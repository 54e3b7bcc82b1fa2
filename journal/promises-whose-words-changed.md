# Promises whose words changed

A model listed every promise of the manual at commit 3d8839f, and where its pages contradicted each other. The cheap way to end a contradiction is to promise less. So each change of words since then is listed here, with its reason.
Some [do stand in for a fix](#words-in-place-of-a-fix), and the manual has each of those as a [known issue](../README.md#known-issues).

## Promises that grew

| It said | It says | By this fix |
|---|---|---|
| A write can get 503 in a rolling restart, after a deletion. | No write fails. | [A node says which calls it has not begun](bugs/a-write-that-meets-a-stop-after-a-deletion-fails.md) |
| A step of the retention cutoff of up to two days is final at once. | Every step is held for a day. | [The hold](bugs/a-small-step-of-retention-is-final-at-once.md) |
| Exports cannot know what an override gave up. | They name the override. | [Disks record it](bugs/exports-name-no-gap-after-an-override.md) |
| Two disks that go back to recent copies are not noticed. | They are, if any disk or query server remembers. | [Query servers are asked](bugs/a-loss-that-only-a-leaf-knew-of.md) |
| A replaced process can answer reads. | Only beside a replica that has missed its successor too. | [Replicas name each other's starts](bugs/a-replaced-process-answered-reads.md) |
| An override may set the last store aside. | It keeps the furthest store. | The override compares stores as well as logs. |
| `down` kills after 10 s, though a drain takes 20. | It waits 45 s. | [The wait covers the drain](bugs/down-killed-nodes-in-their-drain.md) |
| Only `sort`, `topk` and their opposites order an answer. | `sort_by_label` does too, and the order survives functions. | [The rank travels](bugs/an-order-is-lost-by-a-change-of-ranks.md) |
| Clients' clocks order backups. | The shards' logs do. | [Manifests have a history](a-restore-asks.md) |
| Only `sluice export` names an override. | So do the HTTP trailer, the Go client and PromQL. | The root adds the warning. |
| Of two replicas that differ in whether a sample exists, the one that has it is right. | The third decides. | [The third replica is asked](asking-the-third-replica.md) |
| Nothing, about shards whose cutoffs differ, or machines whose tzdata does. | One answer has one cutoff and one calendar. | Both travel with the query. |
| A backup lacks a day that expires while it runs, for its later series. | It starts again once, or fails. | [The export notices](bugs/a-day-expired-in-the-middle-of-a-backup.md) |
| An export that a pipe feeds to `import` is saved as it is checked. | A cut one saves nothing. | It waits in `$TMPDIR` for its trailer. |
| A resumed export keeps what it has saved. | It redoes the ranges whose data has changed. | [It compares first](comparing-before-resuming.md) |
| A bucket may be left without a manifest, and `*.parquet` may be wrong during a replacement. | There always is one, and the pattern fails instead. | [A manifest is never deleted](a-manifest-is-never-deleted.md) |
| A withdrawal fails while any query server is frozen. | It needs the shards, and no other server. | [Shards log it](withdrawals-in-the-log.md) |
| Some series with equal labels both count in an aggregation. | They are one series or an error, as in Prometheus. | [Storage is asked first](series-that-come-to-have-the-same-labels.md) |
| Prometheus takes a series of two frames for two. | That read fails. | [The server refuses it](bugs/prometheus-took-a-frame-for-a-series.md) |

## Promises that shrank, as the price of a fix

| It said | It says | Why |
|---|---|---|
| Two replicas start without a third that was fenced. | A shard needs all three to start. | Two old copies look exactly like that state, and lost saved writes. A right answer comes before availability. |
| A restore takes what a later backup lacks for deleted. | It stops where that may be a loss. | [The guess cost samples](bugs/a-small-loss-between-old-backups.md); the stop costs a flag. |
| Any client on loopback may administer a node without credentials. | It must prove that it is the operator. | [A local proxy let everyone in](bugs/a-local-proxy-opened-the-admin-routes.md). |
| A replica that serves is ready. | Not while it is fenced, cut off, behind or damaged. | A rolling restart that trusted the word stopped writes, or replaced the last good copy. |
| A query finds no samples in expired time. | It also fails if a shard is over a day behind the others' cutoff, and keeps samples that the answer would lack. | Such an answer mixed two retentions, and said nothing. |
| Clients of either release work in an upgrade. | A new client refuses an old server for some queries with `--tz`, and for an override. Upgrade the clients last. | That server [counted other days](bugs/a-new-client-took-an-old-roots-days.md), or [mixed up series](bugs/an-override-went-through-an-old-root.md), and reported success. The Go client can be refused needlessly. |
| Upgrade the nodes in any order. | Query servers come first. A shard with a withdrawal or an override refuses the writes of old ones. | Their calls name no attempts, so a withdrawn request could land. |
| `verify` joins the parts of a plan. | Not some parts of mixed releases, though they may be sound. | [The old ones record no cutoff](bugs/a-part-that-met-no-cutoff-vouched-for-later-ones.md). |
| The upgrade from format 1 goes on without a fenced replica. | It waits for all three. | [An old disk can show a fence that has ended](bugs/the-conversion-trusts-an-old-fence.md). |
| A replica that contradicts a peer halts. | All three halt. | Either side may lack what the other has confirmed. |
| Any disk may be replaced, and the cluster may go back to copies. | Replace one while its peers are ready. Stop the query servers before going back. | Beside an unready peer, that disk may hold the last good copy. A query server that remembers later writes is how a loss is noticed. |
| With `allow_partial`, a shard that answers is in the result. | Not if it has missed PromQL's search for duplicates. The trailer names it. | Its series could have counted twice. |
| An export replaces any earlier one of its cluster. | One of another query takes `--overwrite`. | [A mistyped path destroyed an export](bugs/an-export-replaced-one-of-another-query.md). |
| An edit by plain HTTP is carried out however long it has waited. | It gets 503 if its server has held it up. | [It could undo a correction](refusing-a-stale-edit.md). |
| Any ID can be withdrawn. | Only 32,768 without an epoch, in a cluster's life. | Those must be remembered for ever. The commands and the Go client name an epoch. |
| Regular expressions and waiting deletions have few limits. | Costly ones have more. | [One kept three replicas busy for half a minute](costly-regular-expressions.md). |
| Import infers the columns of a table. | It stops at more tables, and names a flag. | Its guesses had saved wrong series and times. Sound tables that now stop are a known issue. |

## Words that were loose, where the system did not change

| It said | It says | Why nothing is left to fix |
|---|---|---|
| Every query ends with a trailer. | Every export does. A Prometheus answer that is not whole is a failed response. | Those formats are not ours, and have no room for one. `TestAnAnswerWithoutATrailerFailsVisiblyWhenItsServerEnds` cuts such answers. |
| No server holds a whole result. | Except one that is ordered by value, and a `SAMPLES` remote read. | The first cannot begin before its last series is known, and the second is one compressed message by Prometheus's definition. Both are reserved, and refused beyond a share of the memory. |
| Timeouts change only speed. | They never make an answer wrong. | Two pages already said that a shard which stays away ends in an error or a named gap. |
| Values come back unchanged. | But ndjson and CSV write all NaNs alike. | Text has no usual spelling for a NaN's bits, as the pages on those formats said. The other formats keep them. |
| A 400 counts and names the refused samples. | It gives ten reasons, and a header has the count. | A request can have millions. The page on remote write said so. |
| The client contacts only the servers that it is given. | For a bucket, also the store and AWS's sources of credentials. | The page on buckets said so, and users expect it. |
| The clients work with nginx's defaults. | The same, and that other clients need a larger body. | Only the second half was missing. |
| A full replica takes no writes. | Unless the shard needs its copy, and it fits. | The runbook had left out a case that the design has. |
| After exit status 1, `--out` is as it was. | Unless the error says otherwise. | A store or a disk that keeps failing can also refuse to put the earlier export back. The next run does that, or finishes publishing. |
| An export from the beginning skips what has expired. | With `--agg`, it skips a step that has partly expired, kept samples included. | It always did, and [now names its real start](bugs/a-skipped-step-was-not-named.md). That step's sum would look whole, and be too low. |
| To undo a mistake, leave out the backups that began after it. | Those that finished after it. | A backup never was a snapshot, so the advice was wrong. |
| `--plain-values` is for Spark 4.1 and earlier. | For 3.3 to 4.1. | Spark 3.2 needs a setting, which the page gives. |
| PromQL gives Prometheus's answer. | For two forms of `@`, the answer of Prometheus's manual. | Its engine looks at another time than its manual says. A test pins both. |

## Words in place of a fix

Here the manual promises less, or gives a warning, and the fault remains. The first three are regressions: a fix against lost data or a wrong answer brought them, and was kept because the old bug was worse.
Each has a test that is expected to fail.

| It said | It says | What remains |
|---|---|---|
| A disk that was given up moves to `overridden`, whenever it returns. | All three replicas may halt, if it has a start or an override of its own and a peer starts too, or if its process was only frozen or cut off. | [These cases used to heal by themselves](bugs/a-disk-that-was-given-up-halts-its-shard.md). Now an operator must empty that disk. |
| Beside two old disks, the shard waits, and an override ends that. | After an override and three more starts, two copies from before it halt all three, which then take no override. | [The operator must empty the two that agree](bugs/two-copies-from-before-an-override-halt-the-shard.md). Emptying the third loses writes. |
| With `--allow-partial`, an export goes on without a shard. | It fails if a shard dies just before its last check of the cutoff, and starts again, or fails to a pipe, if the shards that name the cutoff were away at first. | [The first can happen without any retention](bugs/a-partial-export-fails-at-its-last-check.md). [The second](bugs/a-gap-hid-the-cutoff-from-a-partial-export.md) needs one. |
| Give each Prometheus of a pair a `replica` label. | Name it `_replica`. | [A server that keeps the old name](bugs/a-pair-read-a-series-back-twice.md) still counts a series twice when it reads back. |
| Nothing, or less, about old query servers in an upgrade. | Send them no pattern like `[aA]\|b`, and no override from an old client. | Their code is released. Through them, [the first](bugs/an-old-replica-deleted-more-than-a-pattern-matched.md) can delete other series, and [the second](bugs/an-override-went-through-an-old-root.md) mix series up. |
| The same. | Keep tzdata alike, change no retention, and replace no machine beside a9136c6. | Wrong [days](bugs/nodes-with-different-tzdata-mix-calendars.md) and [cutoffs](bugs/an-old-root-cuts-promql-to-one-shards-cutoff.md), and [sound disks set aside](bugs/replicas-of-the-second-release-count-a-replaced-machine.md). |
| An operator is needed only if a replica stays away for good. | Also for a disk that is full or hangs, as the table above that sentence already said. | [Beside a fence, two sound replicas wait for the third](bugs/two-sound-replicas-wait-for-the-third.md). |
| Every result past its first MiB yields, on cores, links and disks. | It yields on cores and links, and a scan that finds little does not. | [Others wait longer than the aim](bugs/writes-slow-down-beside-many-exporting-servers.md). |
| A query may hold 40% of a ledger. | The same, and what happens to one whose selectors need 35% or 70%. | [Each selector has the whole share](bugs/a-querys-selectors-each-have-its-share-of-a-leaf.md). |
| Resume a plain export with `after`. | Send `cutoff` and `tz_digest` too. | [A script that follows the old words](bugs/a-plain-resume-can-change-its-cutoff-or-calendar.md) can get two cutoffs or calendars. |
| An override of damage drops the lost samples. | Refused values can take their place, an old disk can be in the way, and lost keys cannot be given up. | [The first](bugs/an-override-of-damage-saves-refused-values.md) is a wrong answer, and the [other](bugs/no-override-gives-up-damage-beside-an-old-disk.md) [two](bugs/keys-that-are-lost-everywhere-cannot-be-given-up.md) are waits. |
| A withdrawn request has no later effect. | An override can lose the withdrawal of an ID without an epoch. | [That request can then land](bugs/an-override-forgot-withdrawals.md). |
| Whole numbers that look like ids are labels. | Other ids of devices that never report at one time are read as readings. | [Such a table needs `--label-column`](bugs/numbers-of-devices-that-nothing-shows.md). |
| Add a root to the topology. | Add it after all other nodes. | [Elsewhere, the status can invent a shared rack](bugs/the-manuals-edits-invented-moves.md). |

## Limits that became known issues

The README had three limits that were added after runs had failed: a slow link holds up writes, exports slow writes, and a full server refuses in no order. Each is a bug.
Each was narrowed by a fix, and what remains of it has a test that is expected to fail.
The equal shares of an overloaded shard do not hold [at a sudden onset](bugs/the-onset-of-an-overload-on-a-warm-server-stops-the-others.md). The page on writes says so, and points to the known issue.
