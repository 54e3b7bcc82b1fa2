# A second table's header was skipped

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Two files were joined with `cat`, the first with `time,kw,kvar` and the second with `time,kvar,kw`. The one printed command skipped the second header, and saved its `kw` as `kvar`. The generated test then found a printed `--header-line` that turned the whole first table into a title.

**Cause.** A header was known only by its name for the time, which a byte-order mark hid, and which pandas leaves empty.

**Fix.** Byte-order marks at the start of a line are dropped. No reading may follow a skipped row that has words in its columns of readings, unless the first header comes again before it. No `--header-line` is printed that has readings above it. See [the check of what import saves](../import-accounts-for-every-cell.md).

**Test.** `TestEveryNumberIsSavedOrAccountedFor` and `TestASecondHeaderIsSeenAcrossBlocks` in `internal/importer`, and `TestAGeneratedSheetGivesItsSamplesOrNothing` in `internal/cli`.

**Cost.** A remark in a column of readings, between rows of readings, must be named by `--absent`.
