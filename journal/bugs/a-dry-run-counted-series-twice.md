# A dry run of two backups counted their series twice

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tried files as people save them.

**How it showed.** Two backups had the same 2 series. `sluice import --dry-run backup/*` counted 4.

**Cause.** Each input's series were counted by themselves.

**Fix.** A dry run counts each series once, over all inputs.

**Test.** `TestADryRunCountsEachSeriesOnce` in `internal/transfer/upload`.
