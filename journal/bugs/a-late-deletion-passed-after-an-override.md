# After an override, the late copy of a deletion erased later writes

**Class:** loss. **State:** fixed.

**Found by** a model that tested the store independently.

**How it showed.** A root knows a shard's last edit at about index 200. An override then goes on from a replica at about index 10. `sluice delete` through that root has its call held up on a link, repeats it, and exits 0.
1,440 corrected samples are saved. The first copy arrives, and all 1,440 are gone, in 4 of 4 runs.

**Cause.** A call names the last edit that its server knows, and a leader refused it only if the log had a later one. An override gives indexes out again, so the root's number lay in the future, and shielded every copy of its next call. Writes and replacements had the same hole.

**Fix.** A leader also refuses a call that names an edit beyond its last. It does so as it appends, since only then has its store applied every saved edit. The refusal brings the right number, for servers of the last release too.
That left a copy which [names an index that the new log reaches too](a-late-call-met-its-index-after-an-override.md).

**Test.** `TestACallThatNamesAnEditBeyondTheLogIsRefused` in `internal/storage/replica`.
