# A refilled store lost its branch in a crash

**Class:** promise. **State:** fixed.

**Found by** CI.

**How it showed.** In `TestSimulation`'s seeds 28 and 136, a replica crashed just as its refill ended. It then set a sound store aside in `overridden`, and refilled again. No sample was lost.

**Cause.** The copy's file `BRANCH` was not synced. The store came back ahead of its log and without a branch, like one with lost writes. I first ruled that out, since `nameCopy` fails if it gets no branch. A print in `checkStore` showed it in a minute.

**Fix.** `nameCopy` syncs the folder.

**Test.** Seed 136, repeated for about 40 s: 5 of 15 processes failed before, and 0 of 30 after. No scripted case forces it.
