# Ranges of hours were taken for offsets

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), who used import as a planner would.

**How it showed.** `2026-11-16 08-09` was read as 08:00 at UTC-9, so a morning was spread over the day.

**Cause.** Only ranges with colons were told from offsets.

**Fix.** The same test covers `08-09` and `0800-0900`. A made-up table then showed that rows like `21-22`, which are no time by themselves, could be taken for the header. A row that begins a cell with a date is now data.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/clocks`.

**Cost.** Cells that may all be either, such as `06-09` on every day, need `--after-dash`.
