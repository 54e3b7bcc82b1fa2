# Small disk faults cost too much

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed, and why.**

- Flip a bit in one segment's inode on ext4. The node exits at every start. ext4 and XFS report such damage as EBADMSG or EUCLEAN, which `disk.ReadError` does not count as damage.
- Fail each fsync of the leader's `store` with EIO. The 17th deletion gets 503 for good. Deletions are refused at 16 frozen memtables, but the leader counts as unfit only at 64 (`replica/lead.go`).
- On each replica, fail the opening of a merge's output once with EIO. Exports fail until a restart. `Store.openFile` returns a dead handle and no error, so the merge commits it, and nothing opens the file again.
- Cut a byte off each manifest, after the logs are trimmed. All stores move to `damaged`, though both copies are whole. `decodeManifest` finds their border by halving the file's size.
- Lose the manifest's block on each disk, after the logs are trimmed. Each replica waits for a peer's snapshot. The logs are sound, so `Node.Obstacle` sees nothing, and the override leaves all three alone.

**Fix.** None was tried. Each case needs its own.

**Test.** `TestADamagedInodeCountsAsDamage`, `TestACutManifestIsReadFromItsFirstCopy` now pass. The other cases have no test yet.
