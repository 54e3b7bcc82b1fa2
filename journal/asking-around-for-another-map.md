# Asking around for another map

**Problem.** In one of 5,000 schedules of `TestGrowing`, seed 30161 at commit 220ca025f, the three first placers returned on their first disks, long after they had retired. No link was cut. They began a second map, and the cluster never became whole. There were three causes:

1. They asked only the founders and the roots for a later value. The founders were they, and a root holds no value, though it knows the placers.
2. Nothing ended a fork. The error said to empty one node's disk, and named a placer of the true map. The status showed no map at all.
3. A fork was noticed only if the line with the lower ballot had had a cold round. Failed rounds take on the other line's ballots, so the second line could get ahead, and then replace the true one silently. This was found by reading, and has a test.

## Preventing it

| Option | Outcome |
|---|---|
| Let the simulation spoil at most three retired nodes | It was tried, and hid the bug. Taken out. |
| Ask the roots whom they know | A root that has restarted knows only the founders. |
| Have every round ask all nodes | 2,400 calls for each change. |
| Refuse a round that rests on disks until most nodes answer | A cluster that has lost half its machines could not start. It was [chosen later](silence-gives-up-nobody.md), with an override as the way out. |
| **Such a round first asks all storage nodes and roots, and goes on without the silent** | Chosen. Lines part only there, or at a forced round, and both are rare. |

Each node tells where its copy stands, and which placers it knows. Those are asked in turn, after fetching the layout if that has added nodes. The round then includes every node whose copy has something that its own lacks, and gives its value to the former placers too, so that they stay retired.
A power cut costs one small call to each node, 256 at a time, and a second more for each 256 that are silent. That was not measured on a fleet.

## Ending it

Placers that are cut off from all others [still go on](bugs/former-placers-can-form-a-quorum.md). So that the lines meet afterwards, the first placer asks the roots and three more nodes every second. Its answers name any that it has found, and every round that hears of those asks them.
Placers that an override has left out find a later value, and retire. Each cold round now records which value it continued, so a line that went back shows whatever its ballot.

| Who wins a fork | Outcome |
|---|---|
| The higher ballot, or more moves | Either line can run up both. |
| The line that did not go back | Wrong after a restore that has left some nodes behind. The two cases are mirror images. |
| The line that more nodes follow | A guess, and most nodes ask the map only when they start. |
| **The one that an operator names** | Chosen, as for [foundings](an-id-for-each-founding.md). The status lists both, and the command. |

Both lines stop until then, and so does healing. Shards that run go on.

## What went wrong on the way

- The forced round at first asked around between its promises and its value. Rounds that were bound to fail at the fork would have overtaken it each time. It now asks before, and a proposer that has met a fork only looks until that is gone.
- A map founded by formatted nodes would have stopped the true one too. A node now drops a copy that its layout disowns, so that case needs no choice of a map.

## What was checked

With only this change, seed 30161 passes at its commit. Without the limit, 3,840 new schedules of growing passed, and 1,878 of 1,880 of healing. The other two showed [another bug](bugs/a-seat-that-was-out-stayed-empty.md).
In none did the operator meet a fork, so the way out is tested only by the scripts in `placer/fork_test.go`, and once on real processes.

## What is left

- A line that was cut off can commit until its first placer next asks: about a second after the links return, or longer if no root knows better.
- Until they [recorded their line](epochs-of-the-layout.md), layouts spread by their revision alone. If the wrong line has the higher one, all nodes follow its seats before an operator has chosen. We had expected the shards' reports to correct that, but [unseated replicas leave](bugs/a-forked-map-gave-a-shard-to-old-disks.md).
