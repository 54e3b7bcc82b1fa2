# A frozen patch made a restore undo corrections

**Class:** wrong answer. **State:** fixed. It was never released.

**Found by** an independent tester (a model).

**How it showed.** A restore passed over a patch in cold storage, and saved the values from before it. After the thaw, a second restore had the right values refused as conflicts, and permitted a take-over.

**Cause.** A patch that was only unreadable was treated as lost. But the first value stays, so that step cannot be repeated safely.

**Fix.** Such a patch stops its shard's day. Without its index, nothing tells which series it has. A lost patch is still passed over, and a later restore keeps that on record, so its day becomes a [gap](keep-took-a-take-overs-loss-for-a-deletion.md) even if the file is put back.

**Test.** `TestARestoreSavesNothingOutdatedPastAnUnreadablePatch` in `internal/dev/e2e/backup`, with a mutant.

**Cost.** The other files of that shard's day wait for the thaw.
