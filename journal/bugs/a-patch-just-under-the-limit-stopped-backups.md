# A patch just under the limit of memory stopped all backups

**Class:** outage. **State:** fixed. It was never released.

**Found by** an independent tester (a model).

**How it showed.** On query servers of 64 MiB, every backup failed after two to five nights with a late sample for one day.

**Cause.** [The first fix](a-third-patch-stopped-a-small-servers-backups.md) predicted whether a patch would fit, from its size and the pool's limit. One just under that never got in either, since its own message holds some memory.

**Fix.** The worker tries, and looks at the result. A patch that is refused memory gives way to the whole day if it needs over half the limit, or if nothing else was in the way. The second test alone would fail on a server that always has writes under way.

**Test.** `TestALargePatchThatIsRefusedMemoryAsksForTheWholeDay` in `internal/transfer/worker`.

**Cost.** A small server that is busy may write a shard's day whole, where waiting would have let a patch in.
