# An unfinished `native` export of the first two releases could not be resumed

**Class:** promise. **State:** fixed.

**Found by** a model that recorded each release's unfinished exports as test data.

**How it showed.** `--resume` said that the folder belongs to another query, and advised repeating that one. No flags could.

**Cause.** Those releases left their default version, 1, out of the checkpoint. Later ones always name theirs, so the two never compared equal.

**Fix.** A checkpoint of `native` without a version is read as version 1. It goes on with `--native-version 1`.

**Test.** `TestUnfinishedExportsGoOnWhereTheyStopped` in `internal/dev/e2e/releases`.
