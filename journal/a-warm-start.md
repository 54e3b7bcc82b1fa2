# A warm start

## Problem

On a fleet of 2,400 replicas, the first writes after a start took 183 cores where later ones took 45. Over 200 leaders moved, and senders fell 10 s behind.
A leader turns each series' ID into its number. The cache for that began empty, so within one minute every one of a shard's 1.9 million series was sought in the
table's tree. Followers look nothing up, so each new leader began as cold as the last, and a move made things worse.

## How it was measured

Five full shards, so 15 replicas, with TLS and an empty page cache, on a virtual AMD EPYC. Eight roots sent 31,600 samples a second to each shard from the moment that all were ready, with the period of 800 shards.
On three cores the old code coped, since these cores are faster than the fleet's. One core showed the collapse.

| First 10 s | Storage's cores | Longest wait, s | 503s |
|---|---|---|---|
| Three cores, fd531f7c | 1.41 | 1.5 | none |
| Three cores, with the cache loaded | 0.59 | 0.8 | none |
| One core, before | all; 5,000 of 158,000 samples a second | 8.7, and then 22 | 2,500 retries in 25 s |
| One core, with the cache loaded | 0.59 | 1.2 | none |

Each is one run. The collapse logged 31 hand-overs "since it cannot take samples": a lookup that starved for 2 s counted as a stuck store.
A later run on three cores, with the new memtable, had a longest wait of 1.8 s. When a third of the replicas was then killed, no wait passed 0.6 s.

## Options

| Option | Finding |
|---|---|
| Add a whole page of IDs at each miss | Reasoned only. It leaves followers cold, and fills the cache with dead series once the table outgrows it. |
| Save the cache in a file | Reasoned only. It is a second copy of the table's IDs, with a format and damage of its own. |
| Load before the store opens | A replica could not vote meanwhile, which would lengthen every stop beside a dead peer. |
| **Load in the background on every replica, and be ready after that** | Chosen. |

The table keeps IDs in the order of their high half, and the cache placed them by their low half. It now uses the high half too, so loading walks both from front to back.
That takes 0.2 to 0.3 s of CPU for a full replica, page faults included. It costs each follower 73 MB, which the store's budget already allowed for.

Two cases need more than that:

- **The table outgrows the cache,** after a month of 3% churn a day. The newest numbers are the wrong choice, since most active series are old. The series of the newest segments are loaded.
- **A follower's full cache decays,** since each new series pushes out a random one, and no lookup brings that back. So it loads again once a sixteenth has been pushed out, at most every six hours.

## Leaders

I expected to need a new rule for leaders that are merely busy, and added none. With 11 to 16 times the rate on one core, no term changed in two runs of 30 s.
A third run met a host that had run out of process ids, and logged five complaints about leaders.
