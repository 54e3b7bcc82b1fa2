# A lost block at an election stopped the shard

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two logs each lost a block with an election in it, in different places. The third was whole, yet the shard waited for an override.

**Cause.** `bridgeGap` needs the term of each missing entry, and any roster among them. Only the lost records had those.

**Fix.** `log/outline` has a second copy of both, for the committed entries. A stale one is safe: it counts only if it holds the entry before the gap, and leads to the one that the next record names. The state's slot had no room for it, and a sync in the loop would have slowed each election, so it is saved in the background.

**Test.** `TestLogsThatEachLoseAnElectionMendEachOther`.

**Cost.** A small file and two syncs after each election or roster, not timed. A log's [last block](a-lost-last-block-in-two-logs-stops-the-shard.md) is another matter.
