# An export of sums went in among the raw samples

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A meter had four readings of 2.5 kWh. Its day was exported with `--step 1h --agg sum`, and that was imported. The day's energy became 20 kWh, with exit status 0.

**Cause.** Such an export keeps its series' labels, and import read the manifest's query only to order backups.

**Fix.** An export of steps, aggregates or a query needs a `--label` that its series lack, or `--as-raw`. A `native` or `arrow` pipe has no manifest, so its trailer now says what it is. Piped NDJSON, and a file that has lost its manifest, took [a second fix](sums-without-a-manifest-pass-for-raw-samples.md).

**Test.** `TestComputedValuesStayOutOfTheRawSamples` in `internal/dev/e2e/planners`.
