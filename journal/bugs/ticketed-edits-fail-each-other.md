# Edits with tickets fail each other halfway

**Class:** outage. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** On 4 sound shards, four clients replaced readings of their own 5,000 meters. Some got 503, and were saved in part. So were equal deletions side by side, and edits during `grow`.

**Cause.** Each shard checks the ticket before its call, and once another has saved, a refusal cannot be a 428. Three things ended tickets then. A scope with over 256 KiB of keys became their common labels. Two edits that do meet could each win on one shard. And a cut counted as an edit of everything.

**Fix.** A scope keeps all its keys if the server has the memory. Ticketed edits of several calls go one at a time, under a lease from the first root, so the later gets its 428 before it changes anything. No safety rests on that lease. After a cut, the old half answers for the time before it, and the new half for the time since.
The test of splits then still failed 2 of 12 runs: a call that a leader had refused for its split counted as perhaps saved.
Letting an edit go on once a part is saved was rejected: the edit in its way may be its client's repetition, with a correction behind it. So [one case remains](a-named-edit-cuts-a-ticketed-one-short.md).

**Test.** `TestALargeScopeKeepsEveryKeyIfThereIsMemory`, `TestOfTicketedEditsOfTheSameSamplesOneIsSavedWhole`, `TestATicketOutlastsASplitButNoEditOfTheNewHalf`.

**Cost.** Such edits no longer ran side by side, until [leases got scopes](one-lease-starved-edits-of-other-series.md). By the timeouts, each waits 1 s while the first root is silent, and up to 3 s behind one that waits for a shard. Commands and the Go client take no lease.
