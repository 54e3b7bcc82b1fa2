# A loss that no disk and no query server remembers goes unnoticed

**Class:** loss. **State:** open.

**Found by** a model that listed what the manual and the journal admit.

**How it showed.** Two disks go back to copies from since their last starts that a peer has seen, or `sluice init` formats them. The third replica lacks the lost writes, or is emptied too. Every query server that confirmed those writes has restarted, or cannot be reached. Exports then say `complete` without them.

**Cause.** The cluster is then in exactly the state that it had before the writes.

**Fix.** None exists inside the cluster, since nothing is left to tell the two apart. [What could be seen](a-loss-that-only-a-root-knew-of.md) now is. Roots could keep their memory on disk, but they have none, and a restore of every machine would take that back too.

[Mids and leaves](a-loss-that-only-a-leaf-knew-of.md) are asked too.

**Test.** `TestALossThatNoDiskAndNoRootRemembersIsNoticed` in `internal/storage/replica`, expected to fail.
