# A filter on `night` found no rows in pyiceberg

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** `scan(row_filter="night = '2027-01-03'", selected_fields=("timestamp", "value"))` gave 0 of 480 rows, with no error. With `or`, it gave too few. Our tests and the manual selected all columns.

**Cause.** The data files lacked the column, and left it to readers to fill it in from the manifest. Iceberg's specification demands that writers store every column. pyiceberg fills in only those that are selected, and its filter then sees null.

**Fix.** Every data file has the column. We weighed two places for it:

- *In the export's own files.* The table could go on linking them. But the nights in `--out` would change their columns at the upgrade, under readers of `nights/*/*.parquet`. Servers would have to be upgraded first, and old tables would need a second mechanism.
- *In the table's copy,* which we chose. A row group's columns may lie anywhere in a Parquet file, and readers know only the last footer. So the copy is the export's file, byte for byte, and then the new column and a new footer. In a bucket the store copies the first part (`UploadPartCopy`), and the client sends only the tail.

The same copy mends an old table from its own files, also for nights that neither `--out` nor the cluster still has. The next job does that after its own days. A mark in a manifest's name says which nights are done. A property of the table would not do: the last release would carry it along, and still add nights without the column.

**Cost.** On a disk, a table now takes as much room as its nights, where it had hard links. A night of 300,000 generated series and 916 MiB then took 2.57 s in place of 2.14 s (medians of three turns, on one machine with 32 cores). Buckets were not timed again. In exchange, each copy there is checked against its CRC. A file under 5 MiB passes through the client, since S3 takes no smaller first part. Snapshots from before the mending lack the column until they expire, and keep their files so long.

**Test.** `TestEveryFilterFindsItsRowsWithAnyColumns` tries eleven filters with four choices of columns, in pyiceberg and Polars. `TestAJobMendsAllNightsOfATableOfTheLastRelease` first shows the fault on a table that the last release has written. `TestTheStoreCopiesALargeFileIntoTheTable`. All are in `internal/dev/e2e/bucket`.

**What a second tester (a model) broke.**

- A client of the last release can refresh a mended night. It keeps our files, in a manifest without the mark, so the next job added the column again, and pyiceberg failed. A file that has the column now gets no tail.
- We took a night's export for a better source than the table's own files. But the store's copy checks no CRC, so a damaged file in `--out` replaced the sound one. A night is now mended from the table first.

`TestAnOldNightIsMendedFromItsOwnFilesAndOnlyOnce` in `internal/transfer/lake` shows both.
