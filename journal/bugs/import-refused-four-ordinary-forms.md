# Import refused four ordinary forms

**Class:** outage. **State:** fixed.

**Found by** independent testers (models).

**How it showed.** Nothing was saved in any of these.

- Folders like `yr=2026/mo=12/dt=14`, around tables with only times of day, had no way on. 94bc2de8 read them.
- `timestamp,id,value`, whose ids are text and repeat, needed a flag. 94bc2de8 read that too.
- Times under pandas's `__index_level_0__` needed `--tz`, and a second such file needed `--drop-label title`.
- For the hours 1 to 23 of the day when the clocks go forward, each printed command dropped a reading.

**Cause.** A folder `dt` could only be a whole date. `id` had no role, since it may number the rows. The index's name counted as text that may say whose the readings are. And a time that the clocks skip was only ever taken for an interval's end.

**Fix.** Beside a month, a folder `dt` with a small number is the day. `id` is a label if no other column is, and cells refuse that if they are numbers or seldom repeat. The name of an index says nothing. `--period 60m` is offered for hours that the clocks skip.

**Test.** The last cases of `internal/cli/testdata/import/roles`.
