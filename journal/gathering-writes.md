Replaced by [A root that keeps only items](a-root-that-keeps-only-items.md) in what a queue holds: a span has taken the place of a part. The rest holds.

# Gathering writes

## The problem

A Prometheus request has 2,000 samples of 2,000 series, so it touches 734 of 800 shards. With a call and a sync for each request and replica, the same
eight 8-core machines took 5.5 million samples a second on 8 shards, 2.9 on 80 and 0.32 on 800. On one 32-core machine, 800 shards took 0.09 million at 284 µs each.
Kestrel sends 25 million.

## Two routes

| Route | Messages grow with | Each sample crosses |
|---|---|---|
| At the receiver: a queue for each shard, sent to its leader | receivers × shards | one link |
| Down the tree: a queue for each child, and a shard's leaf joins all receivers' batches (commit 6ce80a7) | shards | three links |

Both ran in turn on an otherwise idle 32-core machine, three times: the full tree, four roots, 2,000 senders, 6 million series, and a period of 300 ms.

| | Million samples a second | CPU a sample, all nodes | Of that, mids and leaves | Wait, p99 |
|---|---|---|---|---|
| **At the receiver** | 3.92, 4.00, 3.39 | 5.6, 5.6, 6.2 µs | 0 | 1.2, 1.2, 1.4 s |
| Down the tree | 1.73, 2.50, 2.51 | 11.4, 8.2, 8.4 µs | 1.8, 1.4, 1.4 µs | 3.8, 2.2, 2.2 s |

The tree's first run and the receiver's third were short of CPU from their host. The tree was a prototype, without failover or a ledger. Its storage nodes also
spent more (5.1 against 3.7 µs) and wrote half as much again, which we did not track down, so tuning might narrow the gap. Its two extra hops alone cost a quarter of the other route's total,
and a lost mid would stall 20 shards. It should win only with hundreds of receivers, and a fleet can simply have fewer.

## Pacing

We expected queues with one call in flight to pace themselves. They do, but only at the point where the disk or the CPU is full.

| Step | Full tree on one shared machine, million samples a second |
|---|---|
| Each root limited to 2,000 calls a second, and a leader that rests after a shared round | 1.6 and 1.7. The disk made 19,000 writes a second, and a call held 350 samples. |
| **A slot for each shard by the wall clock, and a leader that waits a little for the other roots** | 3.1 |

Roots that pace alone drift apart, so a leader synced for nearly every call. Having only the leader pace them, by resting for a whole period, would also share the syncs. But a request would then wait
one period in the root and another at the leader. With 2,000 senders that halves the rate. Slots need no agreement, and bad clocks cost only syncs.

A server must count as idle until it is really busy, or a lone write would wait for a slot. A token bucket would send a share of a busy server's calls outside their slots,
so a server counts as busy by the number of its calls in the last four periods.

**The period** began at 300 ms. On 34 machines the slowest overran their slots and skipped the next. With 450 ms, the fleet held 26 million a second while the stores compressed and sealed their memtables, where it had
moved between 21 and 27. We also tried making up an overrun slot at once (commit bc6f57a). The rate fell to 17 million and we took it out, but it had climbed back to 27 before the roots were restarted.
The stores compressed their first samples in those same minutes, so **that trial proves nothing**, and on separate machines the choice of 450 ms rests on one run.
On one machine it gave 6.1 and 5.4 million a second, but on a newer processor than the table above, so we have no figures of both periods side by side.

## What overload found

| What happened | Cause | Now |
|---|---|---|
| The full tree saved nothing for 20 s, and answered 1,200 requests a second with 503. | Probes waited for their own rate limit. A shard that had not been heard from counted as leaderless, and its requests failed and came again. | Only answers, or probes that went unanswered, count as evidence. |
| Hundreds of elections, with no node lost. | A call that took 250 ms set off probes, and starved leaders missed their followers' pings. | A call is overdue after three times the recent average. |
| On a 64 MiB root, a shard without a quorum made writes to other shards fail. | Its senders' requests and connections filled the ledger, and left no memory for calls either. | Such requests fail at once when memory is short, and calls have a small allowance of their own. |

A cold start is still rough. When 2,000 senders begin at the same instant on the full tree, with every link to dial and every series new, some get 503 in the first ten seconds.

## Order

The first of a request's values for a time must win, also when the request is larger than a call. So its parts for one shard go one after the other, while other requests' parts
fill up to three calls at once. Repeated times simply become further items, which the shard checks like any other conflicting value. That removed the receiver's index of series.
