# Zeros over the end of a log pass for an older disk

**Class:** wrong answer. **State:** closed.

**Found by** the model that fixed the bugs around it, by reading.

**How it showed.** A log whose last records are all zeros opens without a word of damage. It has not been forced on real processes.

**Cause.** Such a log is just what a power cut before those appends would leave.

**Fix.** None is needed for one disk. A replica takes itself for old at every start, and fetches the best log before it votes or answers. Zeros before the state's commit are found as damage. To know of later ones, each append would need a second sync. If two logs lose the same end, that is [a loss that nobody remembers](a-loss-that-nobody-remembers.md).

**Test.** The simulations, whose old disks are such logs.
