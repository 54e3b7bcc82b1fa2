# A stop under load spoiled the way back to copies

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Storage nodes were stopped one by one while senders wrote, and then the root. All disks went back to copies, or were formatted. Every node was then ready, and each read and write got 503. No release had this.

**Cause.** Once the first replica had stopped, writes were on two replicas only, so the root [recorded them on its disk](../keeping-a-servers-floors.md). That design assumed that a sound cluster leaves no file, and had been tried only without load.

**Fix.** The file also says how far the third replica had come. A shard that lacks even that has gone back on all three disks, and the server forgets the floor once a leader says so.
Forgetting at a stop in good order would not do: a rolling restart looks the same.

That fix was a guess, and [lost writes](two-disks-of-an-earlier-pair-pass-for-all-three.md). It has been [taken out](../recording-every-write.md). The manual's procedure now has the operator delete the servers' records, which works however the cluster was stopped.

**Test.** `TestCopiesOfAllDisksNeedAnOverrideOrServersWithoutRecords` in `internal/storage/replica`, and `TestCopiesOfAllDisksStartOnceTheServersRecordsAreDeleted` on real processes.
