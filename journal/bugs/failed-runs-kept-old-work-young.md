# Runs that failed kept an export's saved work from ever growing too old

**Class:** promise. **State:** fixed.

**Found by** a model that tested exports to buckets.

**How it showed.** It was found by reading. `--resume` starts again if its work is over 12 hours old. If it failed again and again, less than 12 hours apart, work of any age was resumed.

**Cause.** Each run renewed the time in the record, whether or not it had added anything.

**Fix.** The time is when the work last grew.

**Test.** `TestWorkGrowsNoYoungerByRunsThatFail` in `internal/dev/exportsim`.
