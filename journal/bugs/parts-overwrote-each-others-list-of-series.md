# Parts overwrote each other's list of series

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** The four parts of a `--plan` shared one `--series-out`. All exited 0, and the list had 50 of 200 series. A reader that took its labels from there got a quarter of a feeder's rows.

**Cause.** A list recorded its job's query, but not its range of keys.

**Fix.** With `--part`, the path must contain `{part}`. Before that, a part claimed the folder by a conditional write of `.part.json`, which [had gaps](a-parts-claim-on-its-list-has-gaps.md).

My first fix kept that in the list's footer, and looked again just before publishing. I took the race that this left in a bucket for narrow. A tester hit it in 7 of 16 tries, since equal parts also end together.

Putting the range into the job's description would have been one line, but a new plan moves the borders, and every night would then have asked for `--overwrite`.

**Test.** `TestThePartsOfAJobShareNoListOfSeries` in `internal/dev/e2e/nightly`.
