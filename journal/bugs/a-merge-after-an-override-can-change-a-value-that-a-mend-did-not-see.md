# After an override, a merge can change a value that a mend did not see

**Class:** wrong answer. **State:** fixed.

**Found by** a model that fixed [the case of a sealed value](a-merge-after-an-override-changed-a-saved-value.md). It was shown on stores, and not on whole processes.

**How it showed.** A has the value 1 in its memtable, and a peer has replaced it with 2. A mends a segment whose times span that sample, and seals the memtable. An override gives the replacement up, and adopts A's store. It shows 1, and after a later merge 2.

**Cause.** A mend compares what it fetches only with what the other segments show. So it keeps the 2, and the seal adds a second value that overrides nothing. By reading, the same follows if the 1 lies in a segment that is damaged too, or behind a deletion that is not durable and is then lost, or while deletions have a backlog.

**Fix.** Such a mend is now [provisional](../provisional-mends.md), and a store that goes on alone undoes it. Three other ways were given up:
- Tried: a seal that follows such a mend marks its segments as overriding. The test then passes. But that follows most mends that are not exact, with or without an override, and an inspection reads no chunk: late samples in that memtable would have each of their days rewritten. It also misses a seal during the mend, and the other cases above.
- Judged by reading: the mend also leaves out what the memtables have. A replacement that arrives there meanwhile would make it drop a durable sample.
- Judged by reading: the adoption marks all segments as overriding. That covers every case, but the store may have further damage, and no peer is left to mend it. Giving up a page of an overriding segment also gives up all that it may have replaced, so sound samples would be lost.

**Test.** `TestNoMergeChangesAnUnsealedValueWhoseReplacementWasGivenUp` in `internal/storage/store`.
