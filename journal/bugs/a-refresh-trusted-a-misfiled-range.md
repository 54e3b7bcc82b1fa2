# A refresh doubled or dropped a sample that a resumed export had misfiled

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** An export was stopped, a late reading came, and `--resume` finished it rightly. One of its files was then removed, and `--if-changed` made it again, with that reading twice or not at all.

**Cause.** A file ended with the last sample that its series then had, and its range claims the whole series. The resumed stream put the late sample into the next file. Since the whole export's tally was right, the refresh took every range for fresh without asking.

**Fix.** A refresh that keeps some files and writes others compares each range, whatever the whole tally says. Both ranges then differ, and are written again. That also covers exports that are already misfiled, and the same gap between two tasks of `--in-cluster`, which moving the checkpoint's position would not.

**Test.** `TestAFileIsMadeAgainBesideAMisfiledSample` in `internal/transfer/export`.
