# Import refused ordinary pieces and corrections

**Class:** sound work refused. **State:** fixed where the input can be told from a harmful one. It was in no release.

**Found by** an independent tester (a model), in the fix for [sums without a manifest](sums-without-a-manifest-pass-for-raw-samples.md).

**How it showed.** Imports that cb4f9845 takes exited with 1: raw pieces of a steady series that share their border, one corrected row with a column `labels`, and two corrected samples in a JSON line. That fix had also eased the test of steady pieces.

**Cause.** Every input that lists its labels was taken for an export, and any one or two times are evenly spaced. Repeats counted against a series even if it never has another value.

**Fix.** Input with neither a trailer nor the column `series_id` is suspected only if it has three evenly spaced times with saved samples between them, and passes if the token cannot read. Repeats do not count in a series that never changes and that the cluster has at the same interval. The price is that unmarked steps of just those shapes pass again, as they do in cb4f9845.

**Three refusals stay**, since a harmful input looks the same.

- Rows picked from an export, with its column `series_id`, need `--as-raw` if saved samples lie between their times. An exception for them [let sums replace readings](a-few-sums-replaced-readings.md).
- An evenly spaced export without a manifest needs `--as-raw` if the token cannot read. Hourly sums of 94bc2de8 have the same bytes as raw hourly readings, and only the cluster tells them apart. A mark on raw exports would end that for new ones. In `ndjson` it would change the last line, which is now the same as the trailer that `export` and `verify` print, and it would not help exports of cb4f9845. It is not built.
- A column `kw` under `--label __name__=power` needs `--value-column kw` from its second file on. A first file with `kvar` leaves the same cluster as one with `kw`, so a rule that lets `kw` follow `kw` also [lets it follow `kvar`](kw-and-kvar-merged-under-one-name.md). A token that cannot read cannot tell a first file from a second.

**Test.** `TestASteadySeriesIsCopiedPieceByPieceWithoutAFlag` has its former sequence again. `TestSteadyPiecesMayShareTheirBorders` and `TestAFewRowsWithLabelsNeedNoFlag` are beside it in `internal/dev/e2e/planners`.
