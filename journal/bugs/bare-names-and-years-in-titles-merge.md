# Bare names and years in titles merge in one run

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Files of `time,kw` for different days under `Scenario 2030` and `Scenario 2040` become one series. So do blocks in one file under `Harbour` and `Mill`, with `--skip-untimed`. cbf88cf3 does the same.

**Cause.** The year is taken for a period, as in `Meter readings 2026`. A lone word between rows is taken for a remark, like `Confidential`.

**Fix.** None tried: a question would stop those plain files too. Import each table with its own `--label`.

**Test.** `TestTablesUnderBareTitlesDoNotMerge` in `internal/transfer/upload` is expected to fail.

**Cost.** None.
