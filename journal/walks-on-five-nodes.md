# Walks on five nodes

## The problem

The design of [histories and reseeds](histories-and-reseeds.md) was checked on a model. That had no stores, took an override for one step, and was not the code. The simulation of whole replicas runs the code, but has three nodes and a clock, and so seldom meets a race of three or four late messages.

## The method

`TestRandomWalks` in `internal/storage/replica/raft` runs the real state machines and the map's real rules, with no clock. It has three founders and up to two spares. A store is a digest of the entries that have made it.

A walk has 20 episodes. In each, one group gets on while the others stand still, so that those become very stale. Messages, questions to the map and records arrive at any later time. A voter may start on an old or blank log, store or both, one at a time, and a retired node at any time.

After each step the walk requires one leader a term, equal commits and stores, no confirmed write lost, and no log without it that could be elected. Any two streams that a reader may take must show every confirmed write. At the end the shard must save a write on three voters.

The first version only chose moves at random, and committed 1.5 rosters a walk. Bursts of undelayed calls within the group made that 4.9.

## What they found

| Symptom | Cause | Rule | Walks until found, about |
|---|---|---|---|
| Nobody campaigned. | The map knew a roster to be committed, and no disk did any more. | A log that holds such a roster commits it. | 300 |
| A shard waited for ever after an override. | The best log began after every store. | Such a log is dropped. | 50 |
| A retired node never caught up again. | Its term was later than the voters', who take none from a guest. | A guest fetches from any term. | 1,000 |
| An override kept a tail that was never committed, in place of saved writes. | A refilled store was taken for proof of the log beside it. | Only a commit counts. If the seed's store is beyond it, the others copy that store. | 25,000 |
| A seed was given up by its own override. | It heard of a later commit after it had frozen. This came with the fix above. | A frozen replica commits nothing. | 30,000 |
| A sound replica halted. | [A dead tail contradicted a short batch](bugs/a-late-fetch-halted-three-sound-replicas.md). | Only what both have committed can contradict. | 32,000 |
| A blank disk never recovered. | It kept a roster of the history that it had heard of first. | It forgets that, and the map's answer. | 60,000 |
| Stores differed. | A copy of a seed from the midst of its salvage joined a later history. | It is given up. | 100,000 |
| **A committed entry was on one disk of a pair.** | A blank disk took its history from a reply, and recovered by that reply. But its peer had ignored the greeting, and so had not left the term. | The reply to a stranger counts for no recovery. | 500,000 |

Most have a script now. The last shows that a million walks are no proof.

## Figures

After the last fix, a million walks passed in 477 s on 6 cores. They had 4.9 million committed rosters, 7.9 million bad disks, 173,000 reseeds without loss, 510,000 overrides and 85,000 steps from version 4.

Of 95 mutants, the walks catch 38, each within 4,000 seeds. Scripts and tests of single guards catch the others.

## What they leave out

- If all three founders have blank disks or disks from before version 5, they ask no map. Such a walk ends there.
- 37,382 walks needed an override to end. A walk allows that only if two nodes that may vote have lost their disks, or an override's seed has before it was copied. A learner counts as lost until it has recovered.
- A seed in the midst of its salvage never loses only its log or only its store.
- The map is one correct register here. It has [a simulation of its own](a-map-that-outlasts-old-disks.md).
