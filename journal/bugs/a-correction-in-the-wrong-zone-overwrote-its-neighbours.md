# A correction in the wrong zone overwrote its neighbours

**Class:** loss. **State:** fixed for a forgotten zone; open for a wrong zone that is stated, if few readings show it.

**Found by** an independent tester (a model), in release cb4f9845.

**How it showed.** A day of hourly readings was imported with `--tz Europe/Oslo`. A copy with one corrected reading was imported with `--replace`, but without `--tz`. It exited with 0, and 22 sound readings had their neighbours' values.

**Cause.** One saved sample at any of a series' times was enough for `--replace`. On a regular grid, a wrong zone always finds one.

**Fix.** `--replace` takes no default zone. A time without an offset needs one from `--tz`, a mapping or its column's header. A job whose times are in UTC must now say so once, with `--tz UTC`.

A stated zone can be wrong too. So where a table would replace values, import also reads 14 hours to each side. It asks if at least half of the table's changes of value, and three or more, are in the cluster after one move in time or the next hour's, and more than without a move. Changes count in place of values, or a spike that is corrected to its neighbours' 0 would be refused.

**What failed.** The first fix had only that comparison, to spare jobs in UTC a flag. Another tester (a model) corrected January to June without `--tz`, and lost 4,100 of 4,103 sound readings: winter agreed at one hour and summer at two, and neither had half. The seasons now count together, but no count can help a correction of one row, so the zone must be stated.

**Still open.** A wrong zone that is stated is believed if the table has few unchanged readings, or if that zone is right for most of them, as UTC is for a winter in London. The same file, flags and cluster are right for a feed in that zone. Only a record of each feed's zone in the cluster would end it, and that is not built.

**Test.** `TestALoneCorrectedReadingNeedsItsZone`, `TestACorrectionInTheWrongZoneOverwritesNothing` and `TestACorrectionInTheWrongZoneIsFoundAcrossSummerTime` in `internal/dev/e2e/planners`. `TestALoneCorrectedReadingInTheWrongZoneOverwritesNothing` is expected to fail.
