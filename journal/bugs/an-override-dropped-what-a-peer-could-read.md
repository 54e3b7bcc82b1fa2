# An override of damage dropped samples that a peer could read

**Class:** loss. **State:** fixed.

**Found by** a model that tested the operator's procedures independently.

**How it showed.** The replicas had been restarted at different times, so their chunks ended at different samples. One chunk of each was damaged, and 800 samples were unreadable on all three.
At the override each replica dropped its whole chunk of about 1,600, and all three said that they were ready. When one disk was then replaced, an export went from 5,264 samples to 4,864.

**Cause.** A mend gave up the rest of its lost chunk at the first sample that neither peer could supply. And a peer supplied whole pieces, so one damaged chunk also cost the sound ones before it in that piece.

**Fix.** A peer that meets damage reads that piece again, a fragment at a time. After a loss the mend asked both peers for the first later samples that they could read, and went on from the earlier.
That was [not enough beside a damaged page](replicas-differed-after-an-override-of-damage.md), and it now unites what all three can read.

**Test.** `TestAnOverrideOfDamageKeepsWhatAnyReplicaCanRead` in `internal/storage/replica`.
