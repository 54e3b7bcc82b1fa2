# A refreshed night recorded no removal

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** The rows that a table's snapshots add, less those that they delete, were more than the table had. A reader of changes counted a refreshed night twice. Whole scans were right.

**Cause.** Every entry of a manifest had the status ADDED, and the replaced manifest was only left out of the list.

**Fix.** A night's new manifest lists the files that it drops as DELETED, and those that it keeps as EXISTING, with the snapshot that added them. My first version had only the former, and would still have counted the kept files of a partial refresh twice.

A second manifest for the removals would have been more usual, but a client of cbf88cf3 takes each manifest for a night. The removals come last, where that client does not look. Its commits leave kept files out of a snapshot's totals, so both sums are accepted. Snapshots that it wrote stay as they are until they expire, and a night whose manifest was lost has no files to name.

**Test.** `TestTheSnapshotOfARefreshedNightRecordsWhatItRemoves` in `internal/transfer/lake` follows the changes as such a reader does.
