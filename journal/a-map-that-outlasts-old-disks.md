# A map that outlasts old disks

## The problem

[Reseeds](histories-and-reseeds.md) need one place that says which history of a shard is current. A record there is a compare-and-swap, and is never forgotten. If it were, a shard's old history could start again beside its new one.

The map must therefore keep the promise that the shards keep: a node may come back on an old copy of its disk, and cannot tell. It must also work in the fault that it is there to resolve, and in a cluster of one shard on three machines.

## Options

| Option | Outcome |
|---|---|
| Embedded etcd, or etcd-io/raft | Both trust their disks. One placer on an old disk and one that lags are a quorum that has forgotten a record. It would also be a second log, with snapshots, to maintain. Not built. |
| The replica's own Raft, as a shard without samples | This was the design, and a million walks of a model passed under it. It fails in a cluster of one shard: see below. Not built. |
| **One Paxos register, for members that may forget** | Chosen. It has no log, leader or snapshot, and is under 600 lines. The map is small, so each round writes all of it. |

**Why not our own Raft.** C dies, and is removed. Then B dies, and C returns. The shard's pair {A,B} cannot add C, and asks the map for a reseed. But on three machines the map's group has the same members and the same past. It is the pair {A,B} too, and has nobody to ask.

**Three failure domains force a choice.** We want two things:

1. C is dead, and A restarts. A and B go on.
2. C was dead, B dies, and C returns. A and C go on.

For the first, {A,B} must be able to write though A's disk may be old. That is safe only if nothing was written by {A,C}, since the two quorums meet in A alone. The second needs just such a write, at a time when B cannot be told. So no protocol has both.

A fourth member gives both, even without a disk. Any two quorums of three then meet in two members, and one of those may be wrong. So a root on a fourth machine is a placer. Without one, the placers become a pair while one is away, which is the first choice, and the second needs an operator.

## The rule

Each start of a member is an *incarnation*, and each value names those that promised to its round.

| A member that answers | Is believed |
|---|---|
| It is the incarnation that the latest value names. It is *sure*. | Yes |
| It has restarted on a disk | All such but one. All, if another is known to be the bad disk. |
| It has restarted on an empty disk, or has none | No |

A round needs promises from a majority, and enough believed members to meet every majority. A member accepts only a value that names its incarnation.

| Members | Serve with | After a power cut of all |
|---|---|---|
| 2 | both | both |
| 3 | two that are sure, or all three | all three |
| 3 and one without a disk | any three, while at most one has restarted | the three disks |
| 4 | any three | any three |
| 6 | any four | any four |

## Why a round asks twice

Paxos counts promises that were given at different times, because a promise holds for ever. Here it does not. With members X, Y and Z:

1. Round 9 gets X's promise. Its request to Z is slow.
2. X restarts on an old disk.
3. Round 8 gets promises from all three, and X and Y accept its value. It is chosen.
4. Z promises to round 9, and has not seen that value.
5. Round 9 has two promises from sure members. X refuses its value, which names the earlier incarnation. But Y and Z accept it, and round 8's change is lost.

So a round asks again once it has a quorum, and counts only the same incarnations, if they still hold its ballot. Each of those gave its promise before the second request left, and still ran afterwards. So at that moment a majority held the promise at once.

A lower round that completes its own first requests after this moment has a believed member in that majority. That member has kept its promise: its disk is good, or it has run since a round which would itself have been refused. A lower round that completed them earlier names the incarnations of that time. Any member that restarts refuses its value, and any other either shows it or refuses it.

The second request costs a round trip, and no sync.

## Moves and cached values

A move first writes a value with both groups, which needs a quorum of each. Only the proposer that has seen this value chosen drops the former group, in its next round.

A proposer keeps the latest value that it has seen, so that members need not send it again. That value may never have been chosen, and no member of the quorum may have it. It is safe to build on all the same: its round passed both requests, so it contains every value chosen below it, and any chosen above it shows in the quorum.

## Forks

If most disks go back to copies, the map goes on from those. A disk of the abandoned line [may then return with a higher ballot](bugs/a-returning-disks-map-undoes-a-restore.md). That is beyond the one bad disk, but must not lose writes silently.

Two lines can part only at a *cold* round, whose quorum rests on disks. So a value lists its last eight cold rounds, and the last of them that is known to be part of a chosen value. A later value that lacks this one is of another line, and no round passes while both answer. A cold round is followed at once by a second, so that a majority knows it to be chosen before anybody acts on it.

A forced round may lack anything, so it begins the list anew. A fork from before it, or from before those eight, is not noticed. [A later entry](asking-around-for-another-map.md) closes a gap in this rule, and ends forks.

## What was checked

`TestSimulation` in `internal/storage/placer/register` has two to four rivals append to a list, on a simulated clock. They move it among groups of 2, 3, 4 and 6 out of eight nodes, one without a disk. Messages are lost, late and repeated. Any node restarts, and one disk at a time is old or empty.

In 50,000 schedules, 578,055 changes passed and 3.1 million failed, with 59,873 moves, 4.7 million restarts and 1.0 million bad disks. No two rounds returned lists that differ, and none saw a fork. Each rule was then dropped in turn:

| Dropped | First failing seed |
|---|---|
| The second request | 10 |
| The same incarnation in both | 226 |
| One unsure disk is discounted | 1,139 |
| An empty disk is not believed | 96 |
| A member without a disk is not believed | 5,702 |
| A value names incarnations | 537 |
| A move needs the former group | 55 |
| Only a chosen move is completed | 4,790 |

Three rules held for 4,000 schedules without them, and have tests of their own: a majority of promises, a quorum of the new group, and one move at a time. So the simulation is evidence, and the argument above is no formal proof.

## Limits

- **A retired placer's disk still counts.** It never accepts again, so if it is bad it stays bad. Two bad disks in a group of long ago can form its quorum, for a proposer that knows no later one.
- **A node that joins has an empty disk until it accepts.** If several restart during the move, too few may be believed, and the map waits for `sluice override`. That ended 516 of the 50,000 schedules, whose moves replace most of a group while a node restarts every 30 to 300 ms.
