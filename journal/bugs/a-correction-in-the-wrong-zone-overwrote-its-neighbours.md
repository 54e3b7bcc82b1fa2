# A correction in the wrong zone overwrote its neighbours

**Class:** loss. **State:** open for a correction that has few unchanged readings, and otherwise fixed.

**Found by** an independent tester (a model), in release cb4f9845.

**How it showed.** A day of hourly readings was imported with `--tz Europe/Oslo`. A copy with one corrected reading was imported with `--replace`, but without `--tz`. It exited with 0, and 22 sound readings had their neighbours' values.

**Cause.** One saved sample at any of a series' times was enough for `--replace`. On a regular grid, a wrong zone always finds one.

**Fix.** Where a table would replace values, import also reads 14 hours to each side. It asks if at least half of the table's changes of value, and three or more, are in the cluster after one move in time, and more than without a move. Changes count in place of values, or a spike that is corrected to its neighbours' 0 would be refused.

A correction without unchanged readings has no such evidence: the same file, flags and cluster are right for a feed in UTC. Requiring `--tz` beside `--replace` would stop every job whose times are in UTC, and still believe a wrong zone. Only a record of each feed's zone in the cluster would end it, and that is not built.

**Test.** `TestACorrectionInTheWrongZoneOverwritesNothing` in `internal/dev/e2e/planners`. `TestALoneCorrectedReadingInTheWrongZoneOverwritesNothing` is expected to fail.
