# An old disk can be kept for nothing

**Class:** promise. **State:** open.

**Found by** CI.

**How it showed.** `TestSimulation`'s seed 116 failed once, and then passed 86 runs. A replica returned on an old disk just as a fenced peer restarted, and copied the end of its log to `overridden`. No sample was lost.

**Cause.** Two replicas recovered at once, so the term leapt. `checkTail` in `raft` cannot tell that leap from one that has lost the entries.

**Fix.** None was tried. The simulation's check stays as it is, so CI can fail by it.

**Test.** None forces it.
