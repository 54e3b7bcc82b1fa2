# A copy of a cluster loses its archived days

**Class:** loss. **State:** open for a copy of which Sluice is never told, and otherwise fixed.

**Found by** the model that wrote the archive.

**How it showed.** A stopped cluster's folder was copied. The original deleted a series, and backed up with `--keep`. The copy's reads of those days then failed, for all series.

**Cause.** `--keep` spares the files of the clusters that the catalog names. Only a backup or a restore named one, and storage nodes cannot write there.

**Fix.** `sluice up` names a copy when it starts one. If it may not write, it warns, and the status and an alert say so until that is done. Refusing to start would let a dead bucket stop a folder that was merely moved. Having such nodes fetch their days back would fill their disks.

For a copy on a shelf, `sluice backup --hold NAME` does the same, and needs no cluster.

**No default can do without that step.** Take two runs. In both a cluster archives a day, stops, starts, deletes a series, and backs up with `--keep`. In the first, its disks are copied or snapshotted while it is stopped.
That only reads, so the disks, the bucket and all requests are the same in both, and any program does the same in both. In the second, the manual promises that the deleted samples leave the bucket. In the first, the bucket has the copy's only bytes of them.
So a default must break the promise of erasure for everybody, or keep archived days on the disks, which is what the archive is there to avoid.

It was tried all the same. With a holder that `sluice down` records, the copy kept its days. But the twin run without a copy then removed no object at all, and the deleted series stayed for good. It also needs `down` to reach the bucket, and misses snapshots of running disks.
A file's access time would show some copies, but no snapshot, nothing under `noatime`, and every `grep` as well.

A copy without a hold does not hide its loss. Its replicas [audit their stubs](../dangling-stubs.md), are not ready, and name the day and the series, so `sluice up` fails.
Once the series that the original has deleted are deleted in the copy too, all others come back from the original's latest backup.

**A second attempt to break the argument.** It proves only that deleted samples must go. So each of these was looked for in what else such a copy loses:

| Idea | Outcome |
|---|---|
| The copy loses whole days, and not only the deleted series. | No. The mend takes every other series from the original's latest backup, once the operator has given up the lost ones. |
| It silently shows the original's later corrections. | No. A stub has the sums of its samples, so a corrected series fails too. The test covers that. |
| Keep the files that only a correction or a late sample has replaced, since no erasure is promised for those. | That would narrow the loss but not end it, as one deletion still rewrites a file. And `--keep` could never free the room of a corrected day, in any cluster. |
| Encrypt each series, and erase its key. | The copy's disks would have the key, so the files could stay. But then they stay for ever, and nothing is erased while any copy exists, which nobody can know. |
| Let stubs expire unless they are renewed, as a lease. | The copy would lose the same days, only at a known time. |

One old disk is no such copy: its peers mend it. A return of all disks to old snapshots is one.

**Test.** `TestACopyOfAFolderKeepsItsDaysFromItsFirstStart`, `TestACopyOnAShelfKeepsItsDaysUntilItsHoldIsReleased` and `TestACopyWithoutAHoldFailsExplicitlyAndLosesOnlyWhatHasChanged`, in `internal/dev/e2e/bucket`. `TestACopyThatWasNeverStartedKeepsItsDays` is expected to fail.
