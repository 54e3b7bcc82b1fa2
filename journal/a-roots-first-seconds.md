# A root's first seconds

## Problem

After a start of the full-size cluster, 18,000 senders began at their full rate on 12 roots. The storage nodes were [warm](a-warm-start.md), yet the longest wait was 4.3 s, and three requests [failed](bugs/senders-were-blamed-for-the-servers-delay.md).
The senders' logs put the failures in the first two seconds, and the long waits in the first ten.

## Where it came from

I suspected cold disks. But one real shard of 1.9 million series, started with its files evicted, took 32 times its share from 1,500 senders with no wait over 0.6 s (three runs).

What showed it was one real root with TLS before 2,400 replicas that only answer, all in one process. In its first 3 s, 44% of the root's CPU went into dialling.
Its first request needs every shard, and it asked all three replicas of each who leads. Nothing is saved until the last shard has answered. Meanwhile more senders connect, each with a handshake and fresh memory.

## Options

Root, replicas and 1,500 senders shared four cores of a virtual AMD EPYC whose other cores were overloaded. The fleet gave a root and its senders eight, so the rate is half of theirs: a million samples a second.

| | Links dialled | Longest wait, s | Median wait, s |
|---|---|---|---|
| Ask all three | 2,400 | 5.0, 5.0, 4.6 | 2.5, 2.3, 1.9 |
| **Ask the likely leader, for as long as others take** | 973, 807, 802 | 2.6, 2.1, 1.5 | 0.56 |

While the host was far busier, the old way took 6.4 s and failed over 500 requests, and the new one 3.5 and 4.9 s with no failure.

Two limits on the wait for the likely leader failed, at 1.5 million a second. All handshakes share the cores and end at about the same time, so those limits ran out for most shards, and added the load that they were to spare.

| The others are asked | Links dialled |
|---|---|
| once no shard has answered for 250 ms | 2,229 and 1,435 |
| after a fixed 1.15 s | 2,388 |

Now the first answers count towards the average time of a call, which begins at one period, and a first question is overdue by the same rule as any call. That also keeps the first calls from probing the followers.
The price is paid once: if the likely leader's machine is silent, a root's first write waits 0.25 s longer in a small cluster, and by the rule at most 2.75 s in a starved, wide one.

The first live calls were also held to 16 KiB, a rule from the time when they could read files. They now begin at 128 KiB, which spares a backlog three rounds. That was not timed by itself.

Dialling the leaders at a root's start was not built. After a start of the whole cluster they come later than the root, and most query servers never take a write.

## Links and memory

Idle links may fill a sixteenth of a node's budget, so a root needed 800 KiB for each shard, though a link takes 40. Beyond that it closed one link to dial the next.
Now a link that is rented from the ledger waits two periods for the next write, up to three such shares. A root of 200 MiB before 800 shards, at 100,000 samples a second for 10 s, once:

| | Links dialled | Root's CPU, s | Longest wait, s |
|---|---|---|---|
| Before | 19,900 | 35.5 | 1.8 |
| Now | 1,601 | 6.8 | 1.0 |

A larger fixed share would have taken memory from every node, whether or not it has such links.
