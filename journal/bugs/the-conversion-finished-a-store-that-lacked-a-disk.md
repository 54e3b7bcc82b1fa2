# The upgrade from format 1 finished a store that an earlier release had made without one disk

**Class:** loss. **State:** fixed.

**Found by** a model that tested the fix for [the cutoff](the-conversion-takes-one-replicas-cutoff.md) and [the overridden disk](the-conversion-drops-an-overridden-disk.md) independently.

**How it showed.** Commit 3d8839f began to convert a shard whose replica C was fenced. A had united its store with B's, and B's disk had no room for the copy. With room and this release, all three became ready.
Where only C held what an override had given up, a complete export had 10,000 of 20,000 samples. Where B alone had a wrong cutoff, it had 3,000. The rest lay in `overridden`, which nothing reads.
Without the first attempt, both exports were whole.

**Cause.** A staged store counted as long as the old release had not run since. Nothing asked whether it was made from the disks that are the sources now.

**Fix.** The staged record lists its sources, and a store that lacks one of the present ones is made again. That also covers a disk that is restored while the conversion waits.
An earlier release's record lists none, so its work is repeated, unless a replica has already switched to it. Then the others follow as before, and keep their old stores.

**Test.** `TestAStagedStoreThatLacksASourceIsMadeAgain` in `internal/storage/migrate`.
