# Two overrides of one era shared an edit's name

**Class:** loss. **State:** fixed.

**Found by** a model that read the code, and shown in the shard's simulation only.

**How it showed.** A second override went on from a disk that had never heard of the first, and so began the same era. The whole shard then started three times. A late call from the first override's time named an edit whose index the last edit now had, and was saved. It undid that edit.

**Cause.** Only a hash of the override's leap parts the two names, and [a forgotten leap matched any](a-forgotten-leap-lowered-the-name-of-an-edit.md). Two hashes are also equal once in 4,095 times, and the overrides of earlier releases have no leap. The query server must hold the call throughout, and not answer at the second override, since it would raise the era.

**Fix.** At first in part. A replica now keeps the term of the last override's leap in its log's state, and hands it on with a trimmed log, so the hash outlasts the leap. That takes up to 24 bytes of the state's 996, and 6 of a message. Keeping the override's leap in place of another would have shortened the memory for forks.
Equal hashes and the overrides of earlier releases stay open. A name has no bits to spare, and a name without a hash must match any, since replicas of one shard may have passed the same override under different releases.

Now a call and its reply carry the random id of the history that the last override began, and names match only if they are equal. A reseed that loses nothing keeps that id, since it would otherwise fail the calls that waited for it. The override's time would not do: two overrides from one disk whose last time lay in the future would both take the next millisecond.
An edit after an earlier release's override keeps that release's name. A name without a hash no longer matches one with a hash, which costs at most a 503. A server of fd531f7c cannot carry the id, so a shard refuses its writes after an override, as it does its reads.

**Test.** `TestACallThatNamesAnEditWhichWasGivenUpIsRefused`, `TestAnEditKeepsItsNameUntilTheNextOverride` and `TestACallFromAnOverrideOfAnEarlierReleaseThatWasGivenUpIsRefused` in `internal/storage/replica`.
