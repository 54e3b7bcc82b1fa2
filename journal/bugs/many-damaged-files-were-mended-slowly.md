# A replica with 380 damaged files was not ready in 90 s

**Class:** hang. **State:** closed: it was the load.

**Found by** the outside check of the shard, in one run, on 8 cores under a load of about 60.

**How it showed.** Every data file of two replicas was damaged. One had mended 227 of over 380 when its time ended. See [the check](../outside-check.md).

**Cause.** That load: files are mended one at a time, and each costs several syncs.

**Fix.** None. In the shard's simulation, with syncs of up to 5 ms, we damaged all 381 data files of two stopped replicas. Both were ready 3.2 simulated seconds after their start.
So the mend has no pause or wait of its own that would explain three files a second. Mending several at once would be faster on a slow disk.

On real processes, 787 small files were cut short on each of two stopped replicas. On 32 shared cores under a load of 43, both were ready 9 s after their start. With the whole cluster on one of those cores, under a load of 79, it took 31 s.

**Test.** None, since no case fails.
