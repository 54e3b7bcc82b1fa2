# A full disk keeps the segment of a deleted replacement

**Class:** hang. **State:** open.

**Found by** the model that fixed [an uncovered value](an-override-uncovered-a-replaced-value-after-a-full-disk.md), as the cost of that fix.

**How it showed.** A store has sealed a replacement, has no room to rewrite the day with the old value, and can seal nothing more. The replaced sample is deleted. Its segment is now empty, and stays. Deleting the whole day, or other days, does free the disk.

**Cause.** Only a seal makes a deletion durable. Without the newer segment, an override that gave the deletion up would show the old value.

**Fix.** None. Of three ways, the second was built and taken out again.

- Marking the older segment as provisional, as after a mend from a peer that is ahead, is small. But it would put a whole day in doubt for one sample.
- The manifest could list the deletion as carried out early, in a field that a running store ignores. A start would make it a tombstone at the durable index, which hides just what an early purge would have taken.
  That freed the segment, but `TestADeletionOnAFullDiskThatIsGivenUpUncoversNoReplacedValue` failed: after the same steps and a restart it requires the replacement, whose only copy was in that segment. Any durable deletion would fail it too.
  Also, mends and comparisons go by the indexes of tombstones, and a peer of cbf88cf3 would drop the field from a copy. A mistake there gives a wrong answer, to save some space.
- A purge could keep just the samples that replace others, and free the rest. Nothing marks those, so it would have to read the older segments too. A small segment would still stay.

**Test.** `TestADeletionOnAFullDiskFreesTheSegmentOfAReplacement` in `internal/storage/store` is expected to fail.
