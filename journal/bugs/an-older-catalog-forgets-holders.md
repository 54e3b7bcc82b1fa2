# An older catalog forgets holders and gaps

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A second cluster had attached days, and an older `catalog.json` was put back. The operator gave `--release unknown`, as the warning advised. The first cluster deleted a day, and `--keep` removed files that the second still read. If no backup is newer than the copy, nothing shows that it is old, so there is neither that warning nor a holder `unknown`.

**Cause.** Only the head recorded holders and gaps.

**Fix.** Whoever adds a holder first writes it to a new object in `holds/`. Each backup replaces those with one that has all holders and gaps. The head names the records that it has taken in, and a backup takes in the others as it begins and as it publishes. So a record that cannot be removed undoes no `--release`, and a damaged one matters only beside an older head, which then gets the holder `unknown`.

cbf88cf3 writes no record, so its holds get theirs at this release's next backup. That is why an older head still gets `unknown`.

**Test.** `TestAHolderOutlastsAnOlderCatalog`, `TestAGapOutlastsAnOlderCatalog`, `TestARecordThatStaysUndoesNoRelease` and `TestADamagedRecordMattersOnlyBesideAnOlderCatalog` in `internal/transfer/backup`. With real processes, `TestKeepSparesAHoldThatAnOlderCatalogLacks`.

**Cost.** Two listings for each backup, and with holders a write and a removal. A `--release` by cbf88cf3 of a recorded holder has to be repeated.
