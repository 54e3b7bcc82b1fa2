Replaced by [Each shard is an ordered log](an-ordered-log.md).

# Which votes a restarted replica keeps

A recovering replica sees its own value and its peers', which may all differ after writers raced. Neither simple rule works.

- **Always trust the peers.** A and B saved 2 and C holds a refused 1. A plain restart of A makes the sample contested, and exports fail
  though no disk was lost. Worse, in a restart of the whole shard, a peer's old disk could outvote the only good copy.
- **Always trust the disk.** A held 1, was wiped, and saved 2 with B. A backup from before the wipe brings the 1 back, and with a stray 1
  on C the wrong value has a majority. The simulation finds this (the mutant "an old disk is trusted").

So the disk lists the incarnations that it began, and a peer that knows another proves it old. That leaves three cases:

| The disk | Its values | Where it has none and the peers differ |
|---|---|---|
| is empty, damaged or proved old | give way to the peers' | contested |
| is from the latest incarnation, after a crash (it may be a copy from the middle of it) | stay | contested |
| is from a stop in good order, or the process never stopped | stay | it votes for the lowest, as for a late write |

The third row keeps a rolling restart under racing writers from leaving samples to an operator. The first also detects two old disks,
not only two empty ones. Incarnation numbers carry a random tag, so that two disks which picked the same count are told apart.

At first any unknown incarnation counted as proof. Two schedules in 10,000 showed a false alarm: a process began an incarnation and lost
its disk, and its greeting arrived after its successor had caught up. The successor took its good disk for old, and with another replica
wiped the shard waited for an operator. Peers now also store which incarnations got as far as voting, and only those count.

A write to a contested sample gets 503, not 400: it may be the very value that was saved, and "refused" would then be false.

A correction is a decision taken earlier, somewhere else. If a replica has restarted since, it may have copied the vote that the correction
would now replace, and an operator may have settled on it (`TestALateCorrectionIsVoid`). So each correction carries the
incarnations under which it was decided, and is void on a replica that knows later ones.
