# An older catalog forgets holders and gaps

**Class:** loss. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** A second cluster had attached days, and an older `catalog.json` was put back. The operator gave `--release unknown`, as the warning advised. The first cluster deleted a day, and `--keep` removed files that the second still read. If no backup is newer than the copy, nothing shows that it is old, so there is neither that warning nor a holder `unknown`.

**Cause.** Only the head records holders and gaps.

**Fix.** None. The warning and the manual now say to repeat the restores that attached days, too. A copy's nodes enter themselves as a holder again. Doing that for every cluster was not tried, as it would silence the warning for a wrong archive URL. A fix needs a record of each holder and gap outside the head.

**Test.** `TestAHolderOutlastsAnOlderCatalog` in `internal/transfer/backup`, expected to fail.
