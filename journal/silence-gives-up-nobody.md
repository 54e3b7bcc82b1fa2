# Silence gives up nobody

**Problem.** A second line of the map, or a second history of a shard, begins in one of two places: a round that rests on disks, or an override. Both went on without the nodes that were silent. So [retired founders](bugs/cut-off-founders-answer-for-their-former-shard.md), [former placers](bugs/former-placers-can-form-a-quorum.md) and [a given-up replica](bugs/a-given-up-replica-vouches-for-an-old-disk.md) could answer for a shard.
We had argued that they cannot tell their state from a harmless one. That is true, but they can refuse in both, as long as the harmless one takes more than one fault.

## A round that rests on disks

It already asked every storage node. Now it fails if the silent ones are on three machines, not all in one rack, and are more than those that answer, or as many with a spare among them. Founding a map is such a round.

| Option | Outcome |
|---|---|
| Hear every node | One dead machine would stop every cold start. |
| Record each move on a majority of a fixed set of machines | Renewals retire any fixed set. |
| Count a port that refuses as an answer | A stopped node has the later map all the same. |
| Always a strict majority | Of two shards, neither could start without the other. A tie matters where spares may have taken the seats. |
| **Most of the storage nodes that the value knows** | Chosen. |

Drained nodes do not count as silent. Otherwise a cluster whose old machines were switched off could not restart. Nor do [added spares that have never run](bugs/silent-spares-stopped-a-cold-start.md).
Nor does a node that has not known the call for 2 s. It runs fd531f7c, and the upgrade would wait at the first shard. A node that is slow to start looks the same.
The status asks the same question, and names the nodes. An override ends the wait, and takes nothing from a shard that is whole.

**Cost.** After a power cut that half of the storage nodes do not survive, the other shards wait for an operator. So it is at each later cold start, until those nodes are drained or removed. A round makes no more calls than before. A status canvasses while the placers are not sure, which takes up to a second for each 256 silent nodes.

## An override: tried and withdrawn

A node that runs on, cut off, needs no cold round. Only a lease could stop it, and every read would then depend on the map and on clocks. So we had the override ask for a fact: the node's port refused, or a new flag, `--stopped`, named it or its machine.

It asked only where the silent nodes could go on by themselves. That is half of the placers, since one old disk then makes a quorum, and any replica on three machines, since it may be one of a [fixed pair](fixed-pairs.md).
Looking for a pair on the disks that answer would have spared most operators the flag, but one of those disks may be old.

**Why it was withdrawn.** A machine that is switched off is as silent as one that is cut off. So the released command was refused just when operators need it, and the `sluice` of cbf88cf3 could not send the flag at all.
Nor did it end the bugs: the refusal listed the names to paste, and a firewall that rejects connections passed for a stopped node.

An override thus still gives up silent nodes, and its operator must make sure that they are stopped.
