# An old disk can be kept for nothing

**Class:** promise. **State:** open.

**Found by** CI.

**How it showed.** `TestSimulation`'s seeds 116 and 136 failed in one run, on a busy machine. In each, a replica had a folder `overridden`, with no override, and never two bad disks at once. No sample was lost. They then passed 86 and 23 runs. Both had returned on an old disk just as a fenced peer restarted.

- In 116 it copied the end of its log aside. Two replicas had recovered at once, so the term leapt, as in a cold start.
- In 136 it got an old disk again in the midst of its refill, refilled, and 0.3 s later gave the new store up, and refilled once more.
- In a later run, seed 28 failed much like 136: a replica crashed just as its refill ended, and gave the new store up as it started.

**Cause.** The first is `checkTail` in `raft`, which cannot tell that leap from one that has lost the entries. The second is unknown. One guess is `checkStore`, which goes on judging a store that a refill has already replaced. A copy without its branch is not the cause: `nameCopy` fails the refill then.

**Fix.** None was tried. The simulation's check stays as it is, so CI can fail by it.

**Test.** None forces it.
