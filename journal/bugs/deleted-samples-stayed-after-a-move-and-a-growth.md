# Deleted samples stayed in the backups after a move and a growth

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Two shards were restored into three, which took over and grew to four. Eight meters were deleted. After three backups with `--keep`, the first files still held them.

**Cause.** Shard 0 mod 6 went on with the file of 0 mod 2. That also has series of 1 mod 3, but only shards that lay wholly within a file's hashes were asked whether they had given it up.

**Fix.** Every shard that shares a hash with the file is asked. `Residue.Overlaps` now holds across shapes, and replaces the catalog's own copy of that test.

**Test.** `TestAFileIsGivenUpIfAShardOfAnotherShapeHasSeriesInIt` in `internal/transfer/backup`.
