# A folder like `dt=20261201` made each day a new series

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tried files as people save them.

**How it showed.** Importing such folders gave the label `dt`, with exit status 0. `dt=2026-12-01` did not.

**Cause.** Content alone decided, and eight digits did not pass for a date.

**Fix.** [A folder that says when is never a label](../what-a-column-is.md#what-made-up-files-showed).

**Test.** `TestFoldersOfTimeCutNoSeriesUp` in `internal/transfer/upload`.
