# A disk that had forgotten its fork won when the whole shard started

**Class:** loss. **State:** open.

**Found by** the model that fixed [the meeting of two branches](a-disk-that-was-given-up-returned-with-a-higher-era.md), in the shard's simulation.

**How it showed.** After copies of all disks, a shard had four starts of all its replicas, and an override. It went back to the copies, and saved writes. Then all three started at once, B on its disk from before going back. The shard went on from B, without those writes.

**Cause.** A replica remembers its first leap and the latest three, so B could not rule out the leap of the other two. They looked like old copies of B's own history. A replica that runs knows that it is no old copy, and halts. One that starts does not.

**Fix.** None yet. A halt wherever a leap is forgotten would also stop a shard for one old copy, which it must survive. Waiting until both peers name the higher era needs B to discount their replies meanwhile, which changes recovery itself. More leaps only move the limit.

**Test.** `TestADiskThatHasForgottenTheForkHaltsAShardThatStarts` in `internal/storage/replica`.
