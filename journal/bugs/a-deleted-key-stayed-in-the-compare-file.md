# A deleted series' labels could stay in the file `compare`

**Class:** promise. **State:** fixed.

**Found by** a model that read the code for leads.

**How it showed.** In the shard's simulation, a comparison of replicas that paused inside a day of 24,576 series saved the key at which it stood. Nothing rewrote that file after a deletion,
so the key stayed until the next step, which may be an hour later. The manual promises three minutes.

**Cause.** The file holds the next slice, and those that differ, and a slice has two keys.

**Fix.** It saves only their times. After a restart the comparison repeats that day, and a difference names the day and no longer the series, which the log has.
The files `scrub` and `damage` hold no key.

**Test.** `TestAComparisonLeavesNoKeyOnTheDisk` in `internal/storage/replica`.
