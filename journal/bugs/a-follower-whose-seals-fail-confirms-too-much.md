# A follower whose seals fail confirms more than a full disk lets it apply

**Class:** hang. **State:** open.

**Found by** a model that tested the replicas' fixes independently.

**How it showed.** One follower is away, and the other's seals fail with I/O errors. It goes on confirming writes from its log. Then the errors pass, but its disk has filled. It cannot apply those writes, and serves no reads until there is room. Nothing is lost.

**Cause.** [The bound on what a log takes](disks-that-fill-far-ahead-of-their-stores.md) leaves out a store that has failed.

**Fix.** None. The bound could cover it. But writes would then stop after the first two faults, where they now go on, to spare reads a wait after the third.

**Test.** `TestAFollowerWhoseSealsHaveFailedReadsOnAFullDisk` in `internal/storage/replica` is expected to fail.
