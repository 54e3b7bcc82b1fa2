# A date without a midnight was refused

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Import refused plain dates and numbered periods on a day whose midnight the clocks skip, such as 6 September 2026 in Santiago. It offered only `--interval-end`, which was untrue of the file.

**Cause.** A date was read as its 00:00, which that day lacks.

**Fix.** Such a day begins when the clocks change, as it does for `--day`.

**Test.** The cases for Santiago in `internal/cli/testdata/import/times`.
