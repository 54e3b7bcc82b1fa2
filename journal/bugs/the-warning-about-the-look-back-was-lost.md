# The warning that sums are too low for want of look-back was lost

**Class:** wrong answer. **State:** fixed.

**Found by** a model that checked the limits which the project's journal and manual admit.

**How it showed.** A meter that reports every 15 minutes sorted before 60,000 frequent series. A day with `--step 1m` gave it 480 of 1,440 points, and no warning: in 10 of 10 runs without a fault, and with a leaf or the root killed. Where the command did warn, the manifest lacked it.

**Cause.** The warning travelled only in a stream's last message, and in a response's trailer. A stream that loses a race or breaks sends neither, and its successor begins after the meter.

**Fix.** Each tier sends it with the next frame: a new kind of data message between nodes, and a Warning frame to clients that ask for it. That one frame does not report how long its sender had waited. The client keeps warnings in its checkpoint and its manifest.

Three cases remain unseen: a meter without a sample in the time that is read, a series inside which a stream is replaced, and a plain HTTP client's broken ndjson response, whose lines we left as they are.

**Test.** `TestAResumedExportKeepsTheWarningsOfTheFirstRun` in `internal/dev/e2e/nightly`, and `TestASparseSeriesIsReportedWithTheNextFrame` in `internal/link/transport`.
