# Import skipped every row, and exited with 0

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tried files as people save them.

**How it showed.** No time of a file [could be read](a-no-break-space-hid-a-time.md). With `--time-column period --skip-untimed`, all rows were skipped, and the import succeeded.

**Cause.** The flag is meant for a few rows of units or totals, but nothing checked that any row was left.

**Fix.** A file in which no row has a time is an error, which says why the first row had none.

**Test.** `TestSkippingEveryRowIsAnError` in `internal/transfer/upload`.
