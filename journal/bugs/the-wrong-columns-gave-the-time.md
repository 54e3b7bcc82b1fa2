# The wrong columns gave the time

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), who used import as a planner would.

**How it showed.** Beside `year,month`, a column `installed` was the time. A local date was joined with `UTC Time`, a day late. A local `timestamp` was read as UTC beside `timestamp_utc`.

**Cause.** A calendar counted as a rival only with a day. UTC outranked a local time of day, whatever the date's zone.

**Fix.** All three get a question, unless the cells of the two sources agree.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/clocks`.

**Cost.** Those tables need `--time-column` or `--tz`.
