# Two overrides of one era shared an edit's name

**Class:** loss. **State:** open.

**Found by** a model that read the code, and shown in the shard's simulation only.

**How it showed.** A second override went on from a disk that had never heard of the first, and so began the same era. The whole shard then started three times. A late call from the first override's time named an edit whose index the last edit now had, and was saved. It undid that edit.

**Cause.** Only a hash of the override's leap parts the two names, and [a forgotten leap matches any](a-forgotten-leap-lowered-the-name-of-an-edit.md). Two hashes are also equal once in 4,095 times, and the overrides of earlier releases have no leap. The query server must hold the call throughout, and not answer at the second override, since it would raise the era.

**Fix.** None yet. Keeping the override's leap in place of another would shorten the memory for forks, which guards against a likelier loss. A fifth leap does not fit the log's state without a new encoding. Neither would help with equal hashes or earlier releases.

**Test.** `TestACallFromAnOverrideThatWasGivenUpIsRefusedOnceTheLeapIsForgotten` in `internal/storage/replica`.
