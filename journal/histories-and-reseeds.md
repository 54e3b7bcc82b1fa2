# Histories and reseeds

**Problem.** A shard had five ways to go on after a fault: fences, overrides with their eras, leaps, the adoption of a store, and the override of damage. They made a third of the known issues, seven of them wrong answers.
Each fix had added a rule by which replicas *inferred* which of two disks was the later, from terms, counts and file names. And a weekly fault needed a human: if two machines of a shard failed apart and the first
returned, all writes waited, while the status showed a quorum.

**Choice.** Record the fact. A shard's line of commits has a random id, its *history*. A [small replicated map](a-map-that-outlasts-old-disks.md) says which is current. Ids are compared only for equality.
One step, the *reseed*, begins a new history, and serves all three cases: the pair that has lost a member, the override, and the override of damage. [Replication](../docs/replication.md#which-log-is-this) has the steps.

## What each design is worth

Calculated over 2,000 simulated years of 2,400 machines. The yearly rates for each machine are assumed: 0.04 deaths, 0.3 outages of 4 hours, 2 crashes of 8 minutes, 4 cuts of a minute, and 16 rolling restarts.
People replace a machine in a day, and override after 30 minutes. All rows but the first also assume that dead machines are replaced without a human.

| A year, whole fleet | Write outages | Over 10 min | Minutes | Overrides |
|---|---|---|---|---|
| Commit fd531f7c | 10.3 | 1.4 | 78 | 0.36 |
| No fences | 4.3 | 1.0 | 32 | 0.67 |
| Rosters | 4.3 | 0.57 | 20 | 0.21 |
| Rosters, and every override refills the other stores | 4.3 | 0.57 | 38 | 0.21 |
| **Rosters, and the reseed without loss** | 4.3 | 0.25 | 12 | 0.04 |
| Textbook Raft, which trusts its disks | 4.3 | 0.26 | 12 | 0.05 |

So fences stay, as rosters. With the automatic reseed, distrusting disks costs nothing in that table. It still costs an operator after a power cut that leaves a machine dead, since that machine may hold a write which a restarted one has forgotten.

Refilling every other store would have been the simplest override. But the usual one has two sound disks, and 90 days of a node are 495 GB: 83 minutes at 100 MB/s, in which nearly every sender waits.
So the map records through which index the new history continues each earlier one, and a disk that is no further keeps its data.

## What was checked first

A model of one shard passed 3 million random walks on three to five nodes, with 965,000 reseeds. Seven exhaustive searches ended clean, at 4 to 30 million states, and two stopped unfinished at 150 million.
It failed without 32 of its 33 rules. The rarest such failure took 297,000 walks. It also found [a bug of the released code](bugs/a-late-fetch-halted-three-sound-replicas.md).
The model took the map for one correct register, and a freeze for one step. Most of what follows lay in those two gaps.

## Where the code differs from that design

| The design said | The code does | Why |
|---|---|---|
| The placers choose a seed, and freeze it. | A replica of the pair reseeds by itself. An override runs on a query server. The map only compares a revision and records. | The map needs no knowledge of health, and no goroutine that must outlive a change of its members. |
| The map is a shard without samples. | It is a Paxos register. | In a cluster of one shard, that group would have the same three machines, and be stuck by the very fault that it is there to end. |
| Reseed after 10 s. | After 2 s. | Nothing is lost, the absent replica keeps its disk, and writers get 503 after 3 s. |
| Delete leaps, and roots as witnesses. | Both stay. | The map's mark is a roster, so it does not show two disks that went back within one. Roots do. And two lines of one history still need a halt. |
| A 128-bit id. | 63 random bits. | An id must only differ from the earlier ones of its own shard. |

## What went wrong on the way

The simulation of real replicas found these. None was released.

| Symptom | Cause | Rule |
|---|---|---|
| A blank disk that had joined a new history was taken for a bad one. | It kept the terms of recoveries from the history before. | Entering a history clears them. |
| A seed whose reseed was voided never served again. | It thawed by starting anew, and so had to recover from the very partner that it had set out to do without. | A replica that had recovered thaws in place. |
| With one slow disk, the map took no change for as long as the fault lasted. | Every node proposed, and rivals overtook each other's rounds. | Only the first placer that answers proposes, and one sync covers all waiting promises. |
| After an override, a log's tail was overwritten without a trace. | A power cut had made the replica forget that those entries were committed. | Such a log is set aside. Its store stays. |
| A store from before a reseed without loss was set aside, and refilled. | Its id differed from its log's. | A history that has never lost anything continues the founding one. |
| A disk that was further than a reseed without loss was set aside silently. | That can only follow two bad disks. | It halts the shard, as any fork does. |
| The map was never born in a cluster whose disks had been replaced during the upgrade. | Two placers counted as lost, though no map had ever existed. | A disk that was refilled before its shard had a map has lost none. |
| The same disk was set aside if two such reseeds had passed. | The map knew only of the last reseed that it had lost nothing. | Each ancestor records whether all reseeds since were without loss. |
| Four placers became a pair. That stopped with one failing disk, and with two old ones hid a loss. | A placer that had been cut off took the others for silent, and dropped those whose first answers were late. | Silence counts only while a quorum answers. |
| The map lost its quorum to two empty disks, though the first node had been ready. | A replica recovers beside two sound peers without the map, and readiness waited only 300 ms for that. | A placer on an empty disk is not ready until it has the map. |
| A sound log was set aside after a plain crash, and so two disks were lost. | An earlier crash had left the store the names of two histories, and the greater was read. | Naming a store leaves one name, and always syncs it. |
| Replicas on full disks restarted for ever as they took version 5. | The log's state file grows from 2,048 to 4,096 bytes. | A log allocates that room when it opens. |

## Cost

The code has grown: the replicas, the map and the override have about 13,500 lines, against 10,100. Eras, branches, adoption and the record of refused samples are gone. `raft/version4.go` remains for disks and peers of fd531f7c.
