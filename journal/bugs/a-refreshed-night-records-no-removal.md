# A refreshed night recorded no removal

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** The rows that a table's snapshots add, less those that they delete, were more than the table had. A reader of changes counted a refreshed night twice. Whole scans were right.

**Cause.** Every entry of a manifest had the status ADDED, and the replaced manifest was only left out of the list.

**Fix.** A night's new manifest lists the files that it keeps as EXISTING, with the snapshot that added them. Those that it drops are DELETED in a second manifest, which only that snapshot lists. It took three versions:

1. Only removals were marked, so the kept files of a partial refresh still counted twice.
2. The removals stood in the night's own manifest, and inherited their snapshot. A tester found that pyiceberg 0.11 then misreads their status. And scripts that take every file named in `metadata/*.avro` of the current list for live, as they could with cbf88cf3, read the old files too.
3. So they have their own manifest, in `metadata/.removed`. Its name must look like a night's: cbf88cf3 files any other under the empty date, and its tidying would then take every other file of `metadata` for garbage.

A commit of that release leaves kept files out of a snapshot's totals, so both sums are accepted. Snapshots that it wrote stay as they are until they expire, and a night whose manifest was lost has no files to name.

**Test.** `TestTheSnapshotOfARefreshedNightRecordsWhatItRemoves` in `internal/transfer/lake` follows the changes as such a reader does. `TestALostRemovalIsMendedAndAnExpiredOneGoes` is beside it.
