# An export can go inside a table

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** The manual's page on lakes put a table at `lake/power`, and its page on nights a job at `lake/power/{day}`. Both ran, and `sluice verify` then called the sound table damaged.

**Cause.** `checkNotNested` looks only for an export's manifest above `--out`, and not for a table. With other folders in it, `derivedIn` no longer takes the folder for a table.

**Fix.** None yet.

**Test.** `TestAnExportDoesNotGoInsideATable` in `internal/transfer/export`, expected to fail.
