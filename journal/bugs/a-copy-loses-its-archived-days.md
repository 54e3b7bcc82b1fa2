# A copy of a cluster loses its archived days

**Class:** loss. **State:** open for a copy that has never been started.

**Found by** the model that wrote the archive.

**How it showed.** A stopped cluster's folder was copied. The original deleted a series, and backed up with `--keep`. The copy's reads of those days then failed, for all series.

**Cause.** `--keep` spares the files of the clusters that the catalog names. Only a backup or a restore named one, and storage nodes cannot write there.

**Fix.** `sluice up` names a copy when it starts one. If it may not write, it warns, and the status and an alert say so until that is done. Refusing to start would let a dead bucket stop a folder that was merely moved. Having such nodes fetch their days back would fill their disks.

Nothing can know of a copy on a shelf, and an erasure must not wait for one. It has as long as `--keep` gives the backup of its time.
A holder at `sluice down` was rejected, since every ordinary stop would then pin files for good.

Such a copy no longer hides its loss. Its replicas [audit their stubs](../dangling-stubs.md), are not ready, and name the day and the series, so `sluice up` fails.
Once the series that the original has deleted are deleted in the copy too, all others come back from the original's latest backup.

**Test.** `TestACopyOfAFolderKeepsItsDaysFromItsFirstStart`, and the expected failure `TestACopyThatWasNeverStartedKeepsItsDays`, in `internal/dev/e2e/bucket`.
