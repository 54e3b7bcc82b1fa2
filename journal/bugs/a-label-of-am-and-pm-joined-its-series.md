# A label with the values AM and PM joined its series

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the fixes to import independently.

**How it showed.** `time,team,value`, with a row for the team `AM` and one for `PM` at each time, gave one series. At 06:00 half of the readings moved to 18:00. With times in UTC, three of six were skipped as duplicates. The last release kept two series.

**Cause.** [The fix for clocks of twelve hours](parts-of-the-time-became-series-or-labels.md) took any column that had both values for part of the time, whatever the times were.

**Fix.** That guess is gone. Such a column is part of the time if it is named like `ampm`, has no name, or is named by `--time-column`. It is a label if it is named like `shift` or `country`, or if the times need no AM or PM: they have a zone, or an hour that a clock of twelve does not show. Otherwise import stops and names both flags.
That costs a flag for a real label whose times all lie before 13:00, since nothing in such a table tells it from a clock of twelve hours.

**Test.** `TestALabelOfAMAndPMKeepsItsSeriesApart` in `internal/format/mapping`.
