# A lone period missed its saved day

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** With whole days in the cluster, a correction of only `SP7` overwrote midnight. After ranges of 8, 12 and 4 hours, the next `T00:00-08:00` landed at 08:00.

**Cause.** Only known stems were looked for as periods of a day. And two equal steps were taken to show that the input continued a regular series.

**Fix.** Under `--replace`, numbered columns of any stem are looked for if they are a daily table's only readings. Three equal steps are needed where so many are saved.

**Test.** `TestASavedDayShowsWhatItsPartIs` in `internal/dev/e2e/planners`.

**Cost.** One more read of the cluster for such corrections.
