# Promises whose words changed

A model listed every promise of the manual at commit 3d8839f, and where its pages contradicted each other. The cheap way to end a contradiction is to promise less. So each change of words is listed here,
with the reason why it does not stand in for a fix. Where the system falls short, the promise stays, and the README has a [known issue](../README.md#known-issues).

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

## Promises that shrank, as the price of a fix

| It said | It says | Why |
|---|---|---|
| Two replicas start without a third that was fenced. | A shard needs all three to start. | Two old copies look exactly like that state, and lost saved writes. A right answer comes before availability. |
| A restore takes what a later backup lacks for deleted. | It stops where that may be a loss. | [The guess cost samples](bugs/a-small-loss-between-old-backups.md); the stop costs a flag. |
| Any client on loopback may administer a node without credentials. | It must prove that it is the operator. | [A local proxy let everyone in](bugs/a-local-proxy-opened-the-admin-routes.md). |
| A replica that serves is ready. | Not while it is fenced, cut off, behind or damaged. | A rolling restart that trusted the word stopped writes, or replaced the last good copy. |
| A query finds no samples in expired time. | It also fails if a shard is over a day behind the others' cutoff, and keeps samples that the answer would lack. | Such an answer mixed two retentions, and said nothing. |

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
| PromQL gives Prometheus's answer. | For two forms of `@`, the answer of Prometheus's manual. | Its engine looks at another time than its manual says. A test pins both. |

## Limits that became known issues

The README had three limits that were added after runs had failed: a slow link holds up writes, exports slow writes, and a full server refuses in no order. Each is a bug.
Each was narrowed by a fix, and what remains of it has a test that is expected to fail.
The equal shares of an overloaded shard do not hold [at a sudden onset](bugs/the-onset-of-an-overload-on-a-warm-server-stops-the-others.md). The page on writes says so, and points to the known issue.
