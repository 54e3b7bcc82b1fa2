Replaced by [One replica salvages](one-replica-salvages.md).

# Giving up damaged samples

After an override of damage, the three stores must hold the same, keep all that can be saved, and show no value that was replaced or deleted. Their files differ, each mends one file at a time, and any mend may be cut off.

The rule for what is kept still holds. But the stores no longer apply it each by itself: [one replica salvages](one-replica-salvages.md), and the others copy it.

## The rule

A store *knows* a sample if it can read it, and has lost nothing at that place of a segment that may have replaced it. The outcome is what any of the three knows.

- **A mend that finds a range unreadable everywhere unites what all three know of it,** its own store included. A store passes over lost chunks, pages and parts of the directory, and what it finds does not depend on where the request begins.
- **A segment with replacements is mended only after those that it overrides are purged.** That purge is a mend of each fragment that a replacement may touch. It is recorded as any purge is, so it outlasts a crash.

Neither step adds a sample that no store knew, or drops one that some store did. So every later mend finds the same, with or without an override of its own.

## Other options

| Option | Why not |
|---|---|
| Two replicas copy the third | It copies two whole stores for one chunk, and the third must still gather what the others know. |
| A second pass that compares the stores | The stores differ until it ends, and it cannot tell an old value that has come back from one that was saved. |
| Tombstones for the lost ranges | They would hide what a peer knows to be current too, unless the new segment took a copy of it. Every scan would have to read a new kind of tombstone. |
| Purge first in every shard | An ordinary mend of a few corrections would need room for whole days, and rewrite some that they never touched. |

## Costs

- A replacement that is lost everywhere before its purge takes the older samples around it along: those from the first to the last time of its chunk, or all that its page or directory may have covered, in the days that it has replaced.
- In a shard that has had such an override, the mend of a segment with unpurged replacements first rewrites the segments that it overrides, and needs room for one at a time.
- From the first loss in a range on, the mend fetches all of the range from both peers, also what it has in other files. The log names that range once: a lost page or directory, or [a run of lost chunks](bugs/giving-up-many-chunks-is-slow.md).

## Tests

`TestModelOfALoss` damages chunks, pages and directories of three stores, and mends them in a random order, with restarts, failing calls, writes and edits. Six mutants show that it needs each rule.
