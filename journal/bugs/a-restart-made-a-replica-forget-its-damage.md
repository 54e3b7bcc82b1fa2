# A restart makes a replica forget its damage, and say that it is ready

**Class:** loss. **State:** fixed.

**Found by** a model that tested the store independently.

**How it showed.** One replica was down, and the other two had lost the same samples, of a store of 63 MB. An export found that, and neither was ready. After a restart each was ready within a second.
So the third's disk was replaced, as the manual allows, and the last sound copy was gone. The false answer lasted until the scrub came to the file: 1 s with 8 MB, and up to 4.7 s with 42 MB. A full node takes hours.

**Cause.** The list of damaged files is saved only after a step of the scrub. What a scan finds while the scrub rests is never saved, nor is anything of a store that takes one step.
The list is also loaded by the scrub's goroutine, and not before the replica can be ready.

**Fix.** The list goes to `data_dir/damage`, with a sync, whenever damage is reported or a mend has ended. It is read as the disk is opened, before the replica can be ready. On a disk too full for that small file, the replica keeps trying.

**Test.** `TestKnownDamageOutlastsARestart` in `internal/storage/replica`.
