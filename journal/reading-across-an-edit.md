# Reading two replicas across an edit

A leaf yields the union of two replicas, since a saved write may be on only one of them. Deletions and replacements break that: a replica that has
missed one would bring the old samples back.

The first plan was that every piece carries the last edit that its replica has applied, and that the leaf unites only at equal edits, and otherwise
reopens the replica that lags. Working through `import --replace` showed that this need not end. Edits then come every few milliseconds, so the
reopened replica is ahead of the other, which must then be reopened in its turn. The plan also made the store say which edit each record reflects.

| Option | |
|---|---|
| Unite only at equal edits | May never finish under a stream of edits. |
| Read from the leader alone, or ask it for the last edit | Reads stop during an election, and a small query pays a round trip for each shard. |
| Snapshots of the store for the length of a query | An export lasts for hours, and is resumed on other replicas. |
| Require the later of the two replicas' edits at the start, and ignore those that follow | Chosen. |

Each stream opens with one record: the last edit that its replica has applied. Of any two replicas, one has every entry that was saved before the
query began. So the greater of the first two numbers covers all earlier edits. From then on the leaf believes only a replica that has reached it, and
asks for that when it opens a stream. Whatever such a replica shows was the saved value at some time during the query, and whatever both lack was
absent at some time during it. So the union needs no further rule, and of two values either will do. A lagging replica costs one reopening.

We assumed that this one record would cost nothing. But in a small query nearly every stream is empty, and the record made each send a frame. On 200 shards, the
median of a ten-series query went from 12 to 14 ms before any deletion to 17 to 18 ms after one (three runs of 500 queries each, on a shared machine).
So a leaf now remembers each shard's last edit and sends it along, and a replica names its own only if that differs. The remembered edit is only a hint, so a wrong one costs
that frame and nothing else. It cannot be a requirement: after an override, the shard may never reach that edit again.

What got worse: two values for one sample used to be an alarm that called the third replica, and now pass in silence. Replicas that diverged
through a bug would go unnoticed by the leaf. The simulation of a shard compares their contents instead. That alarm [is back](bugs/an-export-took-either-of-two-values.md).

The simulation of the tree gives some shards a replica with old values and deleted series, until it is asked for the edit. With the leaf's check
taken out, it reports a wrong answer. So did `sluice-check` on such a binary: 11 samples that were wrong after an edit, in one run with 171 faults.
