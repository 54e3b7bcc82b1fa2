# An empty column of ids became a label

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A feed whose column `id` had only `NULL` moved from `kw` to `kw{id="NULL"}`. One with empty cells was refused. No release had this.

**Cause.** The name made the column a label, and absent cells counted as ids that repeat.

**Fix.** The column is a label only if it has an id.

**Test.** `TestEveryNumberIsSavedOrAccountedFor` in `internal/importer`, and `TestAGeneratedSheetGivesItsSamplesOrNothing` in `internal/cli`.
