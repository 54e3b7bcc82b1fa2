# A complete query export counted an expired day for some series only

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the clients independently. One that tested the operator's tools found the same between the parts of a split job.

**How it showed.** The cutoff moved by a day during an export of `sum_over_time(m[3d])` over 3,000 identical series. It was complete, with 2163 for 330 series and 1429 for the rest. Parallel ranges and the Go client did the same, and `verify` joined such parts.

**Cause.** Each read of a plan was cut to the cutoff of its moment. The client compared only the times of the points with that, and not those of the samples behind them.

**Fix.** [A result has one cutoff](../one-cutoff-for-a-result.md). The client asks for it first, sends it with every request and task, and keeps it in the checkpoint and the manifest, where `verify` compares it. The root does the same for the reads of one query.
When midnight passes, they read on from that cutoff, since storage keeps the hidden day for 24 hours. After a longer step, or on storage nodes of the last release, an export to files starts again once, and any other answer fails.
It costs an export with steps one request before it begins. A root of the last release ignores the cutoff, so the fix needs the roots upgraded.

A first version answered a read that midnight overtook midway with `unavailable`, so that the client would ask for the rest. That left dashboards and plain HTTP failing at midnight, as they did before. The root now opens its plan again itself.

**Test.** `TestAllSeriesOfAQueryCountTheSameDays`, `TestAllSelectorsOfAQueryCountTheSameDays` and `TestAnAnswerThatIsUnderWayAtMidnightEndsAsItBegan` in `internal/dev/e2e/retention`, `TestGraceLastsADayAndEndsWithAPurge` in `internal/storage/store`, and `TestPartsWhoseStepsLookedBackToTwoCutoffsDoNotJoin` in `internal/transfer/upload`.
