# Healing judges a node by its answers alone

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.**

- With two idle spares and `--heal-after 5s`, one replica's disk gives EIO, or is frozen. It is fenced, and never replaced. A spare whose disk hangs likewise stays a learner.
- A node whose disk hangs is drained. A spare takes its seat, but neither `drain` nor `machine remove` returns.
- An idle spare whose disk has died says ready, and makes every `backup --keep` exit with 1.

**Cause.** A node was silent only if it failed to answer `map.layout`, which touches no disk. A drain waits for a node that answers to empty its disk, and `--keep` for it to list what it has set aside.

**Fix.** A node whose disk fails counts as silent, so all the rules against storms apply to it too. `heal.DiskWatch` syncs one byte to the file `probe`, and asks the replica whether its log and store open and respond. A second tester noticed that a store can do both and still not write, so a failed seal counts too, as does EIO or EROFS when it applies an entry. The disk fails once no probe has passed for 10 s. A full disk passes, and a slow one passes now and then, which starts `heal_after` anew. [Judging a move](../judging-a-move.md) has the alternatives.

**Test.** `TestAHungDiskIsReplacedByASpare`, `TestALearnerWhoseDiskFailsIsReplaced`, `TestAFullOrSlowDiskKeepsItsSeat`, `TestAStoreThatCannotWriteIsADiskFailure` and `TestOnlyASpareWhoseWholeDiskFailsIsPassedOver`, with mutants.

**Cost.** A spare, a fenced replica and each node of a move sync at most every 2 s. `--keep` may remove files that only an overridden store on a spare's dead disk points to, as it may for a spare that is down.
