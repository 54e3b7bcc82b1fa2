# Meters that only titles name merge across runs

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Two files of `time,kw`, under the titles `Meter,12` and `Meter,13`, become one series if their times differ.

**Cause.** A title is passed over, and the cluster keeps none.

**Fix.** Within one run, [import now stops](sheets-lost-rows-labels-and-digits.md). Across runs it could only refuse every table with such a title and no label, which would stop jobs that follow the manual. That was not done.

**Test.** `TestMetersThatOnlyTitlesNameStayApartAcrossRuns` in `internal/transfer/upload`, expected to fail.
