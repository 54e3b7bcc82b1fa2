# A complete backup had an expired day for some series only

**Class:** wrong answer. **State:** fixed.

**Found by** a model that checked the limits which the project's journal and manual admit.

**How it showed.** The cutoff moved by a day while an `--all-time` backup of 1,500 series ran. It said `complete`, with 4,320 samples for 338 series and 2,880 for the rest.

**Cause.** An export from the beginning follows the cutoff at any point, so that a backup may run across midnight. Nothing looked at what it had read before.

**Fix.** Each range of keys keeps the time of its oldest sample. If one lies before the cutoff that the job ends with, the job starts again, once; to a pipe or in the Go client, it fails. That covers parallel ranges, tasks in the cluster and resumed runs. A backup from which nothing has expired goes on as before. Cutting the day out afterwards would mean rewriting every file.

It costs a backup that runs across midnight its work so far. One that takes over a day now needs a `--start` that will not expire. The parts of a split job are judged each by itself, and [`verify` compares them](verify-joined-parts-across-a-cutoff.md).

**Test.** `TestNoExportHasAnExpiredDayForSomeSeriesOnly` in `internal/transfer/export`.
