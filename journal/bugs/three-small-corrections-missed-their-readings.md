# Three small corrections missed their readings

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), who set out to break [import's questions](../a-second-reading-is-a-question.md) once more.

**How it showed.** A lone column `H17` became a series at midnight. A lone `T00:00-04:00` overwrote 04:00. `time,site,state,kw` with E, and later with A, counted twice.

**Cause.** Each was exempt from the question for its kind.

**Fix.** All three now ask. Asking about every `H` failed an older test, in which `H1` to `H20` are series, so columns that count from 1 stay exempt.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/fragments`; `TestACorrectionReplacesWhatItCorrectsOrStops` in `internal/dev/e2e/planners`.

**Cost.** A file for each state of one region needs `--label-column`. A file of one American midnight without seconds may need `--after-dash`.
