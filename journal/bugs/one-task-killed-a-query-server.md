# One task with the read token killed any query server

**Class:** crash. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A handmade task with one row for each row group, and 64 label columns with long names, took a server of 2 GiB over its cap. Long names alone did so at 256 MiB. A huge number of rows gave a panic.

**Cause.** Only the client held `row_group_rows` to its bounds, and nobody limited the names, which each row group repeats. A task reserved a fixed amount for its footer, and looked at that only after a whole batch.

**Fix.** The worker checks the layout and the columns before it opens the query, with the client's own code. The names may have 8 KiB together. A task reserves what its batches can add to the footer, by its columns and its layout, so a wide one is made smaller or refused.

**Test.** `TestAWorkerChecksTheShapeOfItsFile` in `internal/transfer/worker` fails without the fix. `TestTheWidestTaskHoldsNoMoreThanItReserves` measures the widest task that is still allowed; that one fitted the old reservation's slack too.
