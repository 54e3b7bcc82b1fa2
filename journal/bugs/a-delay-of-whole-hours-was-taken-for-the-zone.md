# A column of delays in whole hours was taken for the zone

**Class:** wrong answer. **State:** fixed.

**Found by** a model that followed up leads from reading the code.

**How it showed.** In `time,forsinkelse,kw`, cells like `+01:00` moved each reading by its delay, with exit status 0.

**Cause.** Only English names for a delay ruled a column out.

**Fix.** Offsets count if the name speaks of a zone, in one of several languages, if they are written like `UTC+01:00`, or if they agree with `--tz` or with UTC and so change nothing. Otherwise import asks, and `--time-column` now takes a column of offsets. The cost: real offsets under an unknown name need that flag. Their values cannot tell, since a table of several sites has any offsets.

**Test.** `TestOffsetsUnderAnUnknownNameAreAskedAbout` in `internal/format/mapping`.
