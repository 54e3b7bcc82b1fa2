# A store does not show its branch after an override of an earlier release

**Class:** loss. **State:** open.

**Found by** a model that fixed [a store without its log](a-store-without-its-log-does-not-show-its-branch.md), in the simulator.

**How it showed.** As that bug and [the mixed store](a-store-of-another-branch-was-mixed-with-the-shards-log.md) did, with a store that names no term for its era. Samples that are set aside stay in `overridden`.

**Cause.** Up to 3d8839f, an override's term is not random and is not recorded. So nothing on the disks tells two such overrides of one era apart, and the old rule applies: the peer must know of the replica's return. By the code, the same holds beside a peer's copy from the moment between an override and its first commit.

**Fix.** None. Trusting the era alone was tried, and [mixes another branch's store with the shard's entries](a-store-was-set-aside-for-an-override-that-it-had-rejoined.md).

**Test.** `TestAStoreShowsItsBranchAfterAnOverrideOfAnEarlierRelease`, expected to fail. It removes the file of the term from the store.
