# The simulation asks for progress while a fault lasts

100,000 simulated schedules passed on commit a9136c6, and yet a shard could stop for good on full disks or behind a stuck store, and an old machine could make the right replicas discard their disks.
The simulation could not have seen any of it. It ended every fault before it asked for a write, its full disk was a switch that no deletion could turn off, and it had no operator.

## What to require

| Option | For | Against | |
|---|---|---|---|
| Require progress at every step, by a model of who is reachable | Sees everything | The model must repeat the rules of fences and recovery, and would share their mistakes. | Not built |
| A script for each known fault | Exact, and quick | It finds only what is known. | Kept, as each fault's own test |
| **End the faults of two replicas, leave those of the third in place, and require writes, edits and reads** | Needs no model. The shard is in whatever state the schedule has left it. | It needs a list of excuses. | Built |

The excuses are one function, `mustWaitFor`, and they are the waits that the manual lists. While one replica is silent, the others may wait only if their status says that they do.

A *move* is one step of a schedule, such as a fault. Some faults are beyond the promise unless they are set up with care, so their moves first bring the shard to a known state. After an override, the checker forgives the loss of only what the surviving replica had missed.
Two stores are damaged only while the third is sound. A read error is deliberately not counted as a bad disk, so two replicas may have them at once.

## The moves on commit a9136c6

No schedule fails with the harmless moves alone. Each row is 300 schedules with one more move. One mutex of the store had to become a `TryLock` for these runs; see below.

| Move | Schedules that fail | How |
|---|---|---|
| `misread`: two reads fail | 16 | Logs are deleted, and the shard waits for an override. |
| `bootOldMachine` | 4 | Disks are set aside with no override. |
| `loseTwo`: overrides, one replica at a time | 4 | Saved writes are lost, or show under another series. |
| `damageTwo` | 2 | The damage is never mended. |
| `endure` | 3 | No write is saved beside one sick replica. |
| `fillAll` | 11 | Reads or deletions stop. |
| `writeBesideEdits` | 125 | The farther server's write fails. |

## What it found beyond those

| Fault | How often |
|---|---|
| A scan held its mutex across a read of the disk, so one slow read held up every seal. It showed as a test that hung: a goroutine that waits for a mutex stops `synctest`'s clock. | The first run |
| An override gave up a peer that had been back for under 2 s, and with it the only good disk. | The first 120 schedules |
| A store that was restored from before an override, beside a current log, filed samples under other series. Refills then spread that to all three. | 3 of 2,500 |
| A copied store reported its damage before it had taken the old one's place, and was never mended. | 1 of 3,000 |
| A store that a mend had put ahead of its log lent no copy until it had caught up. That needed a leader, and the leader needed the replica that asked for the copy. | 2 of 40,000 |
| A leader that was refilled past its own entry told the writer that the entry was lost. The writer sent it again as new, and so undid a deletion. Commit a9136c6 has the same code. | 1 of 40,000 |
| A blank replica copied a store that an override had given up. Its owner had lost its log, and had not yet heard of the override. | 2 of 40,000 |
| A replica with no room for two stores deleted its own once it had read one peer's whole. The third lagged, and then that peer's disk went bad. It now waits until both peers have as much. | 2 of 95,000 |
| A passing read error made a replica give up a sound entry of its log for a peer's damaged store. An entry is now read three times. | 1 of 100,000 |
| Beside a disk that was both full and slow, a leader took back the lift of a fence after one second, again and again. Each new term's first entry had counted as progress. | 1 of 100,000 |

The one failure of seeds 1 to 100,000 on commit 236aac1 was seed 92813. With three full disks, a leader that had no room for a refill kept the lead, since no peer was fit either, and so saved no deletion.
Such a leader must hand over to a peer that is only full.

| How it picks that peer | Against | |
|---|---|---|
| Any unfit peer that is not benched | Disks that fill one after another pass the lead along, which benches both peers for 10 s to 5 minutes. The peer's store may have failed too. | Commit 9e37e63, replaced |
| **Each message says whether the sender's store has failed or is being refilled** | One more byte a message | Built |

The lead then moves only to a replica that can take more kinds of entry, so it cannot go round in a circle. Of two full peers it goes to the longer log, since the other may have no room to catch up.

That byte changed every simulated delay, which is drawn from a hash of the message, and so showed two older faults.

- **A late ping.** A follower that had pinged its leader, and then heard from it once, sent no ping for 500 ms. With the leader cut off from its peers, 13 of 2,000 simulated writes took over a second; the test's 20 seeds had missed them.
  A leader now counts as heard from for only 250 ms. The usual pause fell from 0.8 s to 0.5, and the worst is under 0.8.
- **One source.** Seed 62427 was the one failure of seeds 1 to 100,000 on commit 31c4441. A recovering replica fetched only from a peer that could not read an entry, and had no room for a refill. So writes waited beside one full disk.
  It now asks the other peer too, once a reply has brought no entries.

Seeds 1 to 100,000 then all passed, with the narrower excuses below, in 154 minutes of CPU. The code was that of commit b5ed9da, less commit b093c58's change to the store's layout.

One finding stays. If two replicas are lost just when a refill or a mend has put the third's store ahead of its own log, the override sets that store aside too. Keeping it would need a log that begins
at an entry whose term nobody knows. Nothing is deleted, and the manual says so. The move that overrides now waits until each log has caught up with its store.


Nearly all of the rare faults above need a read error, a mend or a refill to coincide with a second fault. A seed fixes the moves, but not the order of goroutines, so most did not come again, and were read from their traces.

Some failures were the simulation's own. It took a scrub's time from a replica whose clock was a year off, forbade a scan to show an edit that came while it ran, and upgraded a third replica before its peers had noticed that another had gone back.

## The last long run

Seeds 1 to 100,000 all passed, in 316 minutes of CPU on a busy machine of 32 cores. The code was that of commit 6c81407, with the change to `apply.go` of commit f42f0b2.
Later commits have had shorter runs only. A seed does not fix the order of goroutines, so another run may find more: several of the failures below came in under half of their replays.

Before that, 8 of those seeds had failed on commit 6396ab5, and three more in 145,000 schedules on later code.

| Seeds | Cause |
|---|---|
| 11219, 90083 | [A store was adopted beside an older release](bugs/a-store-was-adopted-beside-an-older-release.md) |
| 5094, 60867 | [Only its own replica held a fence](bugs/a-fence-that-only-its-replica-held-stopped-writes.md) |
| 85177, 97536 | [A leader had no room to mend](bugs/a-leader-with-no-room-to-mend-kept-the-lead.md) |
| 21237 | [A slow leader blamed its followers](bugs/a-slow-leader-blamed-its-followers-for-its-own-syncs.md) |
| 68809 | [A follower fetched from an old disk](bugs/a-follower-took-another-history-from-an-old-disk.md) |
| 12035 | [A refill came before the log's entries](bugs/a-replica-that-waited-for-a-refill-answered-no-reads.md) |
| 5908 | The simulation's own. It took a store that an earlier refill had left ahead of its log for one with everything, and emptied the other two disks. |
| 32297 | The simulation's own. In version 2 a replica that has missed an edit supplies no mend. If a shard waits for exactly that, the simulation now completes the upgrade, and then requires that it becomes whole. |

## What the excuses hide

Several excuses were widened after failures. To check them, 5,000 schedules with `-often endure` went on trying for 45 s wherever an excuse applied.

| Excuse | Checks excused | Schedules in which writes did stop | Outcome |
|---|---|---|---|
| The replica is silent, and a peer is blocked | 18,955 | 1,216 with no peer fenced, and 744 with one | A peer was recovering or fenced each time, which the excuse now requires. Reads are excused only while a peer has not caught up after a start. |
| The replica is silent, and only it is blocked | 2,161 | 0 | Too wide: in 2,083 both peers were sound. Narrowed likewise. |
| A peer is fenced, and the replica is too full to catch up | 525 | 42 | Kept |
| A peer is fenced, and the replica's log has no room for the lift | 145 | 17 | Kept. The two traces that were read had a restart on a disk that refuses every allocation. |
| A peer is fenced, and the replica's store hangs in a refill | 50 | 9 | Kept, and added to the manual |
| A peer is fenced, the replica is full, and releases are mixed | 5 | 0 | Kept |

## Keeping it cheap

Each schedule leaves out about half of the new moves, so it goes deep into the rest. A schedule took 55 ms of CPU before, and takes about 100 now.
With more kinds of move, a given rare order comes less often: one mutant of the fence took 54 s to catch. So two moves aim at fences and at retries, and the mutants' test asks for them by name.
