# A shard stopped for 188 s while a refill waited for its dead source

**Class:** hang. **State:** fixed.

**Found by** a model that tested the store and the replicas independently.

**How it showed.** A refilled an empty disk from B, and B was killed after 91 MiB. The shard had no reads or writes for 188 s, though C could have filled A in 5. The status did not say that this was a wait.

**Cause.** A partial copy is of use only with its source. A waited a second for each 512 KiB that it had, which is the slowest link that Sluice allows for.

**Fix.** It waits [as long as copying the same again would take](../waiting-for-a-refills-source.md), at the measured rate, and at least 6 s. The status names the wait. In a like case the shard saved a write again after 8.9 s. Never waiting would cost hours when a source restarts near the end of a large copy.

**Test.** `TestARefillWaitsForItsSourceAsLongAsItsCopyTook` in `internal/storage/replica`.
