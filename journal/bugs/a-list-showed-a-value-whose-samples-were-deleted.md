# A list showed a value whose samples were deleted

**Class:** wrong answer. **State:** fixed. It was in no release.

**Found by** the store's model, minutes after [inventories](../lists-that-remember-their-evidence.md) were added. One seed failed in one run of seven, since it takes a list between a deletion and its purge.

**How it showed.** Delete a series' afternoon, list the morning, and then list the afternoon. The second list had the series' value.

**Cause.** A reader heeds only the tombstones that overlap its range. But the evidence that it returned told of the whole fragment, and the inventory kept that.

**Fix.** A list's reader heeds the tombstones of all days that its range touches. No fragment reaches beyond those.

**Test.** `TestEvidenceKnowsOfADeletionOutsideItsRange` in `internal/storage/store`, with a mutant.
