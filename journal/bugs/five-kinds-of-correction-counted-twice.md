# Five kinds of correction counted twice

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), who set out to break [import's new questions](../a-second-reading-is-a-question.md).

**How it showed.** The load was 220 kW for 120 if the status stood beside `__name__`, had two values, had become empty, or was the only label; or if `--replace` came with one more `--label`.

**Cause.** Each was exempt from the search for saved series of the same meter.

**Fix.** Any label that looks like a status may differ, and so may a column that is empty. A lone unknown label is exempt only if it stands before the readings or has digits: tables say whose a reading is before it, and how good it is after. Under `--replace`, saved series may lack a stated label.

**Test.** `TestACorrectionReplacesWhatItCorrectsOrStops` in `internal/dev/e2e/planners`.

**Cost.** A file for each store, as `time,kw,store`, needs `--label-column`. A copy made with `--replace --label` needs `--new-series`.
