# An override mixed two foundings of a grown cluster

**Class:** wrong answer. **State:** fixed before any release.

**Found by** a model that had not written the code, on real processes.

**How it showed.** A cluster grew, and its retired founders were formatted and took writes. After `--keep-founding last` it answered with half of each founding's series.

**Cause.** Each shard chose by itself, and a child had only the first founding.

**Fix.** An override refuses to give up a founding that the layout records for one of the shard's children.

**Test.** `TestAFoundingThatHasSplitItsShardIsNotGivenUp` in `internal/storage/replica`.
