# Nothing was mended, though each sample was sound on some replica

**Class:** hang. **State:** fixed.

**Found by** a model that tested the operator's procedures independently.

**How it showed.** The replicas' chunks ended at different samples, and five bits had flipped. None of the 6,000 samples was lost on all three. All three said "no peer can supply" for 60 s, and the runbook then has the operator delete the range.

**Cause.** A peer joins its chunks into pieces. One that began with a sound chunk and went on into a damaged one failed as a whole, so the mend never got to where the other peer could take over.

**Fix.** A peer that meets damage supplies that piece a fragment at a time, as it does for [an override](an-override-dropped-what-a-peer-could-read.md).

**Test.** `TestAReplicaSuppliesTheSoundChunkBeforeADamagedOne` in `internal/storage/replica`.
