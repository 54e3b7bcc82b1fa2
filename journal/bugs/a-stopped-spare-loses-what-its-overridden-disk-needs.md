# A stopped spare loses what its overridden disk needs

**Class:** loss. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** An override went on without a replica. That one returned, moved its disk to `overridden`, and became a spare. The operator restored, and deleted a meter in an archived day. While the spare was stopped, `backup --keep` removed the day's file that the disk points at, and exited with 0.

**Cause.** `heldByOverridden` takes a spare that does not answer for one that holds nothing, or else each dead machine would stop every removal. Nothing remembers what that spare has told before.

**Fix.** None yet. What a spare holds would have to be recorded, in the map or the catalog.

**Test.** `TestAStoppedSpareStillHoldsWhatItsOverriddenDiskReads` in `internal/storage/archive`, expected to fail.
