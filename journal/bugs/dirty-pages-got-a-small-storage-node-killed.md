# Dirty pages got a small storage node killed

**Class:** crash. **State:** fixed.

**Found by** a run of CI beside another, on a machine with a load of over 200.

**How it showed.** A storage node of 64 MiB that took 250,000 new series was killed at its cap. The kernel's report showed 27 MB of heap and 39 MB of dirty pages, none of them being written. The same package had failed once before, for no known reason.

**Cause.** A file was synced only after each 32 MiB, and the sorter of a table's postings never synced its scratch file. Dirty pages count toward the cap, and version 1 of cgroups does not slow a writer down for them.

**Fix.** Tables, segments, a refill's copies and that scratch file are synced after each 4 MiB. The report does not say which files had the pages, and the kill was not made to repeat, so this rests on the report and on reading.
The sorter of the upgrade from format 1 was not changed.

**Test.** `TestAnOutputLeavesLittleUnsynced` in `internal/storage/store/tree`. The other two writers have no test of their own.
