# Cheaper writes on the root

## Problem

A root took 650 to 700 ns for a live sample, a third of all that the cluster spends on it. The floor is about 140: decoding in a warm cache, hashing, two copies and the cipher.

The rig was a real root with TLS on two cores of a busy virtual AMD EPYC, before 800 leaders that only answer. It got 1.6 to 2 million samples a second from 1,500 senders.
Whole runs differ by 10% and more, so single changes are judged by their part of the profile, or alone on recorded requests:
the generated fleet's, and those of a real Prometheus with labels like a Kubernetes cluster's.

## What each change gains, in ns a sample

| Change | Fleet's requests | Prometheus's |
|---|---|---|
| Snappy without a branch on an element's kind or length: each moves 64 bytes | 82 → 48 | 71 → 27 |
| Labels become a key in AVX2 | 143 → 53 | 187 → 73 |
| Keys are transposed for hashing in vectors, and not word by word | 24 → about 12 | |
| A request no longer reads the clock for each shard | 27 → 0 | |
| No receipt for a call that is read at once | 24 → 13, for reading replies | |
| Usual samples are read without the scanner, in a backfill | 11.9 → 3.9 | |

In three turns the whole root went from 607, 684 and 764 to 556, 597 and 492. The first two old runs were catching up, with larger calls, which flatters them.
The senders' 99th percentile went from 1.6 to 1.8 s to between 0.6 and 1.6.

Before one real shard at full speed, the root went from 433 to 328 on four cores that were all busy (once). On eight that mostly idled, it went only from 703 to 661, and the replicas from 952 to 939
(medians of three turns, 1.9 million series for 48 minutes, with the new memtable and the leader's verdicts). I guess that waking idle cores for small rounds hides the gain there, but did not profile it.

## What failed

| Attempt | Finding |
|---|---|
| Make a key from the shape of an earlier entry, in AVX-512 ("Try making keys from the shapes of earlier entries") | 94 → 37 if each label's values have one width. But 143 → 105 for the fleet, and 187 → 202 for Prometheus. |
| Check each text's bytes while copying it | 61 and 99. One count over all labels afterwards is quicker. |
| Keep the log's latest round in memory ("Keep the log's latest round in memory") | A thin shard's round went from 4.3 and 4.6 ms to 4.4 and 4.2. A replica no longer noticed a log that it could not read. |
| Call 16 shards at one moment | No gain in CPU beyond the noise, which was its purpose. It stays because the 99th percentile was 0.54 and 0.60 s, against 1.58 and 0.84. |
| Let each sender of a herd keep its connection for six requests | Handshakes were why a root saved only 79% of its capacity beside 1,500 senders: 1,000 a second, at a third of a request each. But holding back answers, which came meanwhile, ended them too. With both, it saved less. |

Storage nodes were given timer slack outside a crowd too. The runtime's monitor took 90 to 170 ns a sample there. It cost throughput, and was [taken back](where-a-live-sample-waits.md).

## Where the rest goes

Of 492 ns: parsing, hashing and sorting 175; Snappy 55; HTTP and its TLS 90; calls and their TLS 120; the scheduler and the rest 50. A call costs over 100 µs, mostly in the kernel and in cache misses.

A round of a thin shard, with four roots, is 12 messages and three syncs, and took 4.2 to 4.6 ms over its replicas, before and after. Sending is 13%, syncing 7%, applying 12%, the collector and the monitor 5% each,
and nothing else stands out: each process wakes with cold caches. Only fewer rounds would change that, and they make writers wait. Remote write 2.0 has no fast path, and parses in 330 ns.

## A root's links

The manual asked for 640 KiB for each storage node. But idle links are closed at random, and only those to leaders are dialled again, so a root soon holds just those.
`TestLinksToLeadersPushOutThoseToFollowers` shows it, and the rule is now by shard. Links for streams are never closed, and still count.
