# A refilled store lost its branch in a crash

**Class:** promise. **State:** fixed.

**Found by** CI.

**How it showed.** In `TestSimulation`'s seeds 28 and 136, a replica crashed just as its refill ended. It then set a sound store aside in `overridden`, and refilled again. No sample was lost.

**Cause.** The copy's file `BRANCH` was not synced. The store came back ahead of its log and without a branch, like one with lost writes. I first ruled that out, since `nameCopy` fails if it gets no branch. A print in `checkStore` showed it in a minute.

**Fix.** `nameCopy` syncs the folder. Naming the history usually did so too, which hid the bug. A search of all that storage creates, links or renames found no other missing sync, but two more ways to lack a branch: a naming that had failed was not repeated, and neither was one whose store a refill then replaced. `datadir.Store.Follow` repeats both.

**Test.** Seed 136, repeated for about 40 s: 5 of 15 processes failed before, and 0 of 30 after. `TestARefilledStoreKeepsItsBranchInACrash` forces it, and `TestAStoreGetsItsBranchOnceAnErrorHasPassed` the failed naming.
