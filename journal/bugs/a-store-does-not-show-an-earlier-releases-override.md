# A store does not show its branch after an override of an earlier release

**Class:** loss. **State:** fixed.

**Found by** a model that fixed [a store without its log](a-store-without-its-log-does-not-show-its-branch.md), in the simulator.

**How it showed.** As that bug and [the mixed store](a-store-of-another-branch-was-mixed-with-the-shards-log.md) did, with a store that names no term for its era. Samples that are set aside stay in `overridden`.

**Cause.** Up to 3d8839f, an override's term is not random and is not recorded. So nothing on the disks tells two such overrides of one era apart, and the old rule applies: the peer must know of the replica's return. By the code, the same holds beside a peer's copy from the moment between an override and its first commit.

**Fix.** At first none. Trusting the era alone was tried, and [mixes another branch's store with the shard's entries](a-store-was-set-aside-for-an-override-that-it-had-rejoined.md).

Histories ended it. The era alone now keeps the store. A disk is marked once it has recovered with its shard under this release, and from version 5 on one without the mark is set aside, so another branch of that era cannot mix in. Until then, the era is still all that two disks can compare.

**Test.** `TestAStoreThatRejoinedAfterAnOverrideOfAnEarlierReleaseIsKept` and `TestADiskThatAnEarlierReleaseGaveUpIsSetAside` in `internal/storage/replica`. They build the old disks by hand.
