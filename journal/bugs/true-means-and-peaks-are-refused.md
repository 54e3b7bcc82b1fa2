# True means and peaks are refused

**Class:** sound work refused. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** With `--skip-untimed`, import refuses four kinds of rows that release cb4f9845 rightly skipped: true means under `Mittelwert`, true maxima under `Peak`, a `Max` with fewer digits than the readings, and a mean without a caption below the sum. `--absent WORD` is a way on where the row has a word.

**Cause,** from reading. Since [captions are checked against their numbers](a-word-passed-readings-off-as-totals.md), `addsUp` in `internal/importer/mapping` allows only a sum under an unknown caption or none, and `isStatisticOf` rounds only the mean.

**Fix.** None was tried, since it was found minutes before the release. Each further statistic that is allowed also lets more true readings pass for one.

**Test.** `TestATrueMeanUnderAnUnknownCaptionIsSkipped` in `internal/importer` is expected to fail. It shows the first kind.
