# A replica whose store was stuck outgrew its memory

**Class:** crash. **State:** fixed.

**Found by** a model that worked on the replicas' limits.

**How it showed.** On a simulated shard, a replica's store could write no file, while its log went on taking entries.

**Cause.** Each entry has a place in memory, and the log can be trimmed only of what the store has sealed. Only a full disk made a replica refuse samples.

**Fix.** A replica also lacks room when its log has used up its share of memory. If the shard needs that replica, the refusal names it, and says that its store may be stuck.

**Test.** `TestAStuckStoreKeepsItsLogWithinItsMemory` in `internal/storage/replica`.
