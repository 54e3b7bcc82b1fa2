# Nothing noticed removed files, or a damaged map

**Class:** loss. **State:** fixed; cbf88cf3 has it.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A segment was removed under each running replica in turn. Each passed its scrub and stayed ready, and after a restart that day was on no disk.
Likewise, bits were flipped in the map's files on two placers in turn, and after the next cold start no shard ran.

**Cause.** The scrub read through the descriptors that the store held open. The map's files were read only at a start, and written only when the map changed.

**Fix.** The scrub also looks each file up by its name, and one that is gone is mended. A placer reads its two files every minute, and writes them again from memory.
The log had the same gap, and confirmed writes into unlinked files. Its names are looked up every 10 s. If one is gone, the replica flushes its store and recovers as after a start.

**Test.** `TestFilesThatGoBadUnderRunningReplicasInTurnAreWrittenAgain` in `internal/storage/replica`.

**Cost.** One `stat` for each 256 KiB scrubbed, one for each file of the log every 10 s, and two small reads a minute.
