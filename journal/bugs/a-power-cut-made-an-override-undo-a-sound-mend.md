# A power cut made an override undo a sound mend

**Class:** loss. **State:** fixed before any release.

**Found by** the shard's simulation, in one of 63,500 schedules.

**How it showed.** A replica mended a file, was ready again, and lost its power a quarter of a second later. Both other disks were then lost. In the override it gave up all of the mended file, and logged that.

**Cause.** The mend had come from a peer at entry 66, so it was [provisional](../provisional-mends.md) until then. The replica had committed that entry before the mend, and its log ended at 67. But the commit position is written without a sync, and after the power cut it read 65.
A seed cannot know that an uncommitted entry of its own is the one that the peer had, so it undid the mend.

**Fix.** The commit position is synced when a mend brings anything new, and again when the commit reaches that mend.

**Test.** The script `mended_seed` of `TestScripts` in `internal/storage/replica/raft`.
