# `kw` and `kvar` merged under one name

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), in release cb4f9845.

**How it showed.** A table with the column `kw` and, a day later, one with `kvar` were imported with `--label __name__=power`. They became one series, with exit status 0. In one import, the same two files were refused.

**Cause.** A column's name that the series lack barred only `--replace`, if a label had named the series. The case had been taken out of its test, so that nightly jobs would need no flag.

**Fix.** Such a table never joins a saved series unasked. The cluster does not record the first file's header, so [no rule can ask only about `kvar`](../what-a-header-leaves-out.md): the second day of `kw` asks too. `--value-column kw` settles that for good, and fails on a file without that column.

**Test.** `TestNothingInAHeaderThatTellsRunsApartIsLeftOut` in `internal/dev/e2e/planners` has the case again.
