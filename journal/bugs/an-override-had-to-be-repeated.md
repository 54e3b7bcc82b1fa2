# An override had to be repeated

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Empty all disks a second time while two query servers are frozen. `override` exits 0, and the shard still waits 4 s later: in 3 of 4 runs, and 1 of 4 on cbf88cf3.

**Cause.** A replica asked the query servers for their last entry only at its start. Empty disks that heard nothing then began era 1 a second time, at a random term. After the override they started again, and now heard of an entry in that era. If its term was higher, they waited. If not, they went on, and that server refused them.

**Fix.** A lost disk asks again each second while it waits, so the new era is beyond what any server that answers has confirmed. Asking at the freeze was tried first, but a silent root then used up the time of that call.

My first guess was that the survey met replicas in a restart. The output ruled that out: all three had been overridden. But a test then met that race too. Empty disks join the last history as soon as the map is rebuilt, and restart. A survey in that moment saw no obstacle. It now waits for a lost disk that still greets its peers.

**Test.** `TestOneOverrideSufficesAfterWritersWereSilent`, `TestOneOverrideSufficesWhenAllDisksAreLostAgain`.

**Cost.** A server that is silent until just before the override can need a second one.
