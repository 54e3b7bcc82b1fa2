# On a full disk, a deletion and a mend waited for each other

**Class:** hang. **State:** fixed.

**Found by** a model that worked on the room that a mend needs.

**How it showed.** A damaged segment was too large to mend in the space that was free. Deleting most of its days made no room, and both waited for an operator.

**Cause.** We had taken it that a deletion always makes room. But its purge waits for the mend, and the mend copied the deleted chunks too.

**Fix.** A mend [skips the chunks that are wholly deleted or expired](../what-a-mend-may-cost.md#wrong-guesses).

**Test.** `TestRemovalsMakeRoomOnAFullDiskThoughTheirSegmentIsDamaged` in `internal/storage/store`.
