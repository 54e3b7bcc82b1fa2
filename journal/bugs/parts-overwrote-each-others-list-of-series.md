# Parts overwrote each other's list of series

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** The four parts of a `--plan` shared one `--series-out`. All exited 0, and the list had 50 of 200 series. A reader that took its labels from there got a quarter of a feeder's rows.

**Cause.** A list recorded its job's query, but not its range of keys.

**Fix.** A part's list records its start and its range. A part refuses to replace a list of the same time that shares no series with it. It looks before the export, and again as the last step of writing, since parts begin together. On a disk that is under the folder's lock. In a bucket, two parts that end within one round trip can still both pass.

Putting the range into the job's description would have been one line, but a new plan moves the borders, and every night would then have asked for `--overwrite`.

**Test.** `TestThePartsOfAJobShareNoListOfSeries` in `internal/dev/e2e/nightly`.
