Replaced by [A slow scan sends its frames on time](a-replica-at-half-speed.md) in its guess about a replica at half speed. The rest holds.

# Mechanisms that earn their place

## The problem

We turned off 14 tuning mechanisms at once, and only one subtest noticed. "Let small queries pass" was built four times, and the ledger had eight classes. Nobody could tell which parts mattered.

## Each mechanism has a test, or is gone

`go test ./internal/dev/treesim -run Mutants -v -mutants` takes each one out, and requires its test to fail. CI runs it.

| Mechanism | Without it |
|---|---|
| Racing a stuck node | A hung scan fails the query after a minute. |
| Probing a silent node's siblings | Eight frozen replicas cost 0.98 s of pauses, not 0.45. |
| A witness that turns to sending data | 1,000 of 1,000 differing series are fetched one by one, not under 20. |
| Holding the grants of slow readers | A root with 100 of them wakes its child 6,664 times, not 1,101. |
| Credit in bursts | There is a grant for every frame, not under one in four. |
| Parking a slow reader's scan | It holds 2 MiB between frames. |
| Parking oversized windows | A reader at 1 MiB/s keeps 100 MiB. |
| Keeping the runtime's monitor awake | On one processor, a cancellation is still unread after 3 s. |
| Trying a suspect | A script in `query/hedge` changes. The gain was [measured earlier](telling-slow-from-busy.md): one run in five took twice as long. |
| Going back from a slower spare | A script changes. The gain is mixed: see [below](#going-back-from-a-slower-spare). |
| Both budgets for spares, and longer ticks | A script changes. That pins the rule, but does not show its gain. They guard against a lack of CPU, which the simulation does not have. |
| Inheriting a window's size | **Gone.** A window doubles each round trip, and no test noticed. |
| A forced collection every 256 fetches | **Gone.** A few MiB of garbage break no promise. This undoes one row of [flat memory](flat-memory.md). |
| The round trip's part in the mismatch score | **Gone.** It was never measured. |

We wrongly expected the simulated tree to show the worth of parking oversized windows. There, either the rule for a stalled client fires first, or the windows are too small. So that test runs on the pump alone, which sends a stream's frames.

### Going back from a slower spare

This is the setup of `TestASlowDiskIsReplaced`: one simulated shard whose export takes 10.6 s, with replica a, b or c slowed. Times are in seconds, the worst of three runs.

| The slow replica's speed | With the rule | Without it |
|---|---|---|
| A tenth | 11.3, 11.0, 11.3 | 11.3, 11.0, **12.4** |
| A half | 15.6, 13.1, **15.4** | 15.7, 12.8, 13.1 |
| 1/1.3 | 11.7, 11.4, 11.5 | 11.7, 11.4, 12.1 |

The rule stays, because of the first row. The second shows a weakness either way: a replica at half speed costs up to 47%, far more than one at a tenth.
Our guess is that a trial of one input is measured while the other input is on the slow replica, so that the low rate comes to count as normal. That guess was wrong, and [a later entry](a-replica-at-half-speed.md) has the cause and the fix.

## Small queries pass once

This replaces the turns of [pacing starts](pacing-starts.md). There, a small query that came just behind a crowd queued with it, since a query's size is not known until it runs.

| Option | Verdict |
|---|---|
| Every query starts as interactive, and parks when it proves large | The start is the cost: 200 of them take all cores for 4 s. Not built. |
| The client says which class it is | Prometheus and `curl` would not. Not built. |
| **Run it on one shard first** | That wakes 4 nodes and not 2,040, and only for a query that would otherwise wait. Chosen. |

A query that this trial shows to be small now skips both the queue for starting and the queue for memory. The limit on connections has no rule of its own for small queries any more: it only marks a request as unable to wait.
A storage node still gives its scans turns, which also shares it among bulk queries. That code moved into the pump.

The ledger's eight classes became [four](../docs/architecture.md#memory). Pinned may now be overdrawn, which replaces the class Stretch. Work also holds writes and request bodies. Two quotas replace the class Remote and the cap on bodies.

## Side by side

Commits dc8c9cd and 6807480 in turn, three runs each, on one 32-core EPYC that ran nothing else. The later commit also has other changes to selectors and retention. Medians, with the range:

| On the full tree | Before | After |
|---|---|---|
| The nightly export, s (six exports) | 44.7 (43.9 to 45.7) | 45.1 (43.1 to 47.3) |
| With a fault every 2 s, s | 45.2 (44.0 to 46.3) | 46.5 (44.9 to 48.9) |
| Its longest pause, ms | 141 (140 to 229) | 149 (130 to 201) |
| Ten series, median, ms | 16.1 (14.4 to 17.5) | **19.1 (18.4 to 19.2)** |
| The slowest small query while 200 slow readers arrive, ms | 804 (684 to 2,186) | 247 (229 to 249) |
| The median one then, ms | 100 (88 to 121) | **156 (147 to 162)** |
| Beside those readers later, 99th percentile, ms | 163 (154 to 307) | 234 (192 to 280) |
| The last of them starts after, s | 8.3 (7.6 to 12.0) | 9.0 (8.5 to 9.1) |
| 1,000 readers on 40 shards, which saturated this machine: the median MB/s | 0.72 (0.71 to 0.91) | 0.78 (0.78 to 0.93) |

Small queries became slower. On 40 shards and a shared machine, 600 of them took 21.4 s of all nodes' CPU before [CBOR](requests-that-can-grow.md), 23.0 with it, 24.6 after the changes to selectors and the like,
and 24.4 with the state machine (two runs each). We had taken reflection to be negligible, but it costs about 27 µs a stream, presumably because each process wakes with cold caches.
A generated or hand-written decoder for the same bytes should win that back. It has not been tried.

## Lines

The aim was a serving path 800 lines shorter. These changes removed 199, counting all lines but tests in `query`, `base/flow`, `link/{feed,transport}`, `storage/*.go`, `httpapi/{api,gate}` and `prom/transcode.go`.
We had expected most mechanisms to go. But nearly all showed their worth once they had a test, and worked examples and shorter lines added to the count.

A second pass merged what was still written twice: the loop over a result's records, the limits on PromQL texts, uniting samples, joining summaries, and timing a fast reader.
It removed only 19 more lines from that path, since each shared piece needs its own comment and imports. Three things stayed:

- **Counting silence** in ticks is three lines each in the hedge, the links and the client, and they count different signs.
- **Remote read and ndjson** share `base/ordered`, but not their workers. One cuts its jobs by the size of their output, and the other at the ends of lines.
- **Retiring stripes** (`keep=N`) is no longer used by the client, but it is part of the documented format.
