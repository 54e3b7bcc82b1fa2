# Printed answers moved other data

**Class:** wrong answer. **State:** fixed before any release.

**Found by** an independent tester (a model), who set out to break [import's questions](../a-second-reading-is-a-question.md) once more.

**How it showed.** `--after-dash`, printed for one file, shifted the plain files beside it by hours. `--label feeder=f1` put a meter of f2 there, because its row filled a gap. For `--replace --label scenario=high`, the first command undid the label, and would have overwritten the measurements.

**Cause.** A flag holds for the whole run, and was worked out from a part.

**Fix.** `--after-dash` decides only tables that would raise the question. If it contradicts how another is read, and could be meant for that too, import stops. No `--label` is printed that would move a new series, or undo the user's own. One that overrules a column like `fuel` comes last, and says that it overwrites.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/fragments`; `TestNoPrintedCorrectionMovesOtherSeries` in `internal/dev/e2e/planners`.

**Cost.** More corrections get advice and no command.
