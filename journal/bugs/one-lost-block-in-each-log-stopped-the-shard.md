# One lost block in each log stopped the shard

**Class:** loss. **State:** open.

**Found by** an independent tester (a model), on real processes.

**How it showed.** After 100 writes and a power cut, zero 4 KiB of each log, at writes 80, 50 and 20. It took two overrides, and 3,700 of 5,000 samples were left, although each was intact on two disks.

**Cause.** A block takes both copies of a header. `Log.scan` ended there, although sound records followed.

**Fix.** None yet.

**Test.** None yet.
