# Four failures in 100,000 schedules

Seeds 1 to 100,080 of the shard's simulation gave four failures, with three causes. Each cause now has an aimed test and a mutant. No check was changed.

## A replica won elections without room (seed 65114)

A disk was put back from a copy, and was full. A copy lacks the space that the log had allocated beyond its end, so not one entry fitted.
The replica won an election, failed to save the term's first entry, and started again. Each start ends the current term, and as the preferred replica it campaigned first.
The shard passed term 380 without a write, although both peers had room. The aimed test fails on the last release too.

| Option | Verdict |
|---|---|
| A longer head start for the peers | It only changes the odds, and slows elections when all disks are full. |
| No full replica campaigns | With three full disks, nobody would lead the deletion that makes room. |
| **No replica campaigns unless one entry fits its log** | Chosen. It is the test by which a follower takes that entry. The replica still votes. |

The rule is in package `raft`, since a vote, a peer's start and a hand-over begin campaigns too.

## A refilled store had no reserve (seed 89748)

A store holds back 128 KiB for its manifest, and made that file only after writing a manifest. A snapshot does not include it, and a power cut could lose it.
So a refilled store counted those bytes as free for writes. On a disk with 40,000 bytes to spare, its next seal took 131,072, and the disk stayed full.
The log's trimming was the first suspect, but that log had 76 bytes. The last release lacks the reserve after a refill too.

| Option | Verdict |
|---|---|
| Count a missing reserve as spent | The figure is then right, but a disk that fills before the next seal has nothing held back. |
| Make it with the copy | The old store is still on the disk then, so it may not fit. |
| **Make it when the store opens, and sync it** | Chosen. |

## A sample that was too old got 503 (seeds 52740 and 73054)

A repeated write that meets [both an edit and a conflict](edits-and-distant-writers.md) gets 503. The code took any refusal for a conflict.
In these schedules wrong clocks had moved the cutoff, so the refusal was for age, which no edit causes. No release had this fault.
The two seeds did not fail again in five replays each, so the aimed test is the evidence.
