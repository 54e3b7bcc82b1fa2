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

## Healing, growing and the map

The map's own simulation passed 100,000 schedules at cbf88cf3. The other two did not reach that count, which takes 10 core-hours for growing and 17 for healing.
Healing had cost twice that, because its roots called stopped nodes for twelve simulated hours before each schedule. A profile-guided build gained nothing.
Seeds ran from 1,000,000 for growing and from 2,000,000 for healing, each once.

| Code | Failures of growing | Failures of healing |
|---|---|---|
| cbf88cf3 | 1 of 28,500 | 10 of 22,000 |
| With some of the fixes below | 0 of 22,000 | 1 of 7,200 |
| 99af09a0, with all of them | 0 of 7,200 | 0 of 1,150 |

| Seeds | Cause | Outcome |
|---|---|---|
| 2005670, 2006312 | [A voter emptied its disk on an old release](bugs/a-voter-emptied-its-disk-on-an-old-release.md). | Fixed. |
| 2005987 | [A shard awaited another node than the layout's](bugs/a-shard-awaited-another-node-than-the-layouts.md). | Fixed. |
| 2008240, 2014887, 2015237, 2021223, 2024390 | [Spares copy damage that a replaced replica could mend](bugs/spares-copy-damage-that-a-replaced-replica-could-mend.md). | Open. |
| 1007273, 2017456 | The simulation broke its own rule. After the map had gone back it lost count of a shard's voters, and killed two. In the second, its override then gave up a saved write. | It now also counts by the disks' rosters. |
| 2019618 | The map went back during a stand-in, and two machines died. An override then refused to go on beside one that had returned as an empty spare, and said to stop it. | The seed passes now, but nothing was aimed at it. |
| 2020646 | The map went back during a move, and the retired node never emptied its disk. Its shard had three voters. | Not explained. Six replays passed. |

In the end, on commit 99af09a0, 1 of 49500 schedules of growing and 11 of 47500 of healing failed. The three failures that we read ended with a shard that never became whole, and are not diagnosed.
