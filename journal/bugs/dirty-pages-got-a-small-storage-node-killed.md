# Dirty pages got a small storage node killed

**Class:** crash. **State:** fixed.

**Found by** a run of CI beside another, on a machine with a load of over 200.

**How it showed.** A storage node of 64 MiB that took 250,000 new series was killed at its cap. The kernel's report showed 27 MB of heap and 39 MB of dirty pages, none of them being written. The same package had failed once before, for no known reason.

**Cause.** A file was synced only after each 32 MiB, and the sorter of a table's postings never synced its scratch file. Dirty pages count toward the cap, and version 1 of cgroups does not slow a writer down for them.

**Fix.** Tables, segments, a refill's copies and that scratch file are synced after each 4 MiB. The kill was not made to repeat, but its cause was measured. Under the same load, in three alternating runs each, the most dirty pages that any of six nodes had were 30.9 to 32.6 MB before, and 8.6 to 9.8 MB after.
A second search found the same mistake in the sorter of the upgrade from format 1, and in the copy that keeps a damaged segment of the log. All but the refill's copies, which resume at an offset, now get their file from `disk.Create`, which does the syncing.

On an idle machine of 32 cores, `sluice-bench write` with 2 shards ran three times in turn before and after. In million samples a second, 40 live minutes gave 1.97, 2.23 and 2.38 before, and 1.83, 2.45 and 2.44 after.
A day of 200,000 series gave 21.7, 22.9 and 24.0 before, and 20.6, 24.9 and 24.8 after. A refill was not timed.

**Test.** Each of the five writers has a test whose name ends in `LeavesLittleUnsynced`, on a disk in memory that counts unsynced bytes.
