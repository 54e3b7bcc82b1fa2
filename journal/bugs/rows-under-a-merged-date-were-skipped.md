# Rows under a merged date were skipped

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A sheet had each date only beside that day's first meter. The one printed command had `--skip-untimed`, and saved 12 of 36 readings with exit status 0. Under merged meters, each printed command had `--duplicates`, and kept one meter's readings.

**Cause.** A row without a time was protected only if its cells of time had two digits.

**Fix.** Every number in a column of readings is accounted for, by [the check of what import saves](../import-accounts-for-every-cell.md). A skipped row with numbers needs a word that marks it, or must have the sums of its columns. `--duplicates` is never printed together with rows that lose their label.

**Test.** `TestEveryNumberIsSavedOrAccountedFor` in `internal/importer`, and `TestAGeneratedSheetGivesItsSamplesOrNothing` in `internal/cli`. The merged meters are in `internal/cli/testdata/import/roles`.

**Cost.** No flag skips a reading whose time is empty. It must be filled in, or the row removed.
