# A sorted sheet swapped the repeated hour

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), who used import as a planner would.

**How it showed.** Quarter-hourly rows were sorted the other way in a spreadsheet. All eight readings of autumn's two hours were an hour off.

**Cause.** Two adjacent rows of one time were believed to follow the direction of the file. A stable sort keeps the direction that they had before.

**Fix.** The guess is deleted. Import asks, and `--repeated-hour` says which the upper row is. With hourly rows no fix is possible: the sorted sheet has the same times, row by row, as a download in that order.

**Test.** `TestTheOrderOfRowsSettlesTheRepeatedHour` in `internal/transfer/upload`.

**Cost.** A table that a database has ordered by local time needs the flag on that day.
