# An override of damage drops confirmed writes of version 4

**Class:** loss. **State:** open.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Release fd531f7c sealed 100 samples of a series, confirmed 99 late ones between those, and was killed. The sealed chunk was then damaged on all three replicas. After an upgrade and an override, the 99 samples were gone, although every log held them whole. Release 94bc2de8 kept them. If keys are lost, all writes of that version that are left in the log go.

**Cause.** A log of version 4 holds writes without their outcomes. A sample was refused if its time had another value, and the times in a lost chunk are unknown.

**Fix.** None was found. Each way to tell a confirmed sample from a refused one fails:

| Option | Outcome |
|---|---|
| Keep them all | Tried. The test below then passes, and all three cases of `TestASalvageSavesNoUnrecordedRefusalInALostChunk` show a value that was refused. |
| Keep those for which the log records no refusal | A leader that had just lost its lead reported the conflict without a record. It could do so without a new term, so no later entry shows it. |
| Keep those between the times of an evenly spaced chunk | [Built once, and taken back](../one-replica-salvages.md#the-salvage-stops-guessing). A chunk with one late reading has the same ends and count. The longest gap, which would prove even spacing, is recorded only by later releases. |
| Test a time against the chunk's sum | The sum also covers the values, which are lost. |
| Take the sample from a peer that has applied the write | The salvage does so (`TestASalvageKeepsTheWritesOfVersion4ThatAPeerHasApplied`). After a power cut, no peer has. |

So two runs leave the same readable bytes, but for hashes of lost data: in one the client got 204, and in the other a conflict. A seed that keeps the sample answers wrongly in the second, and one that drops it loses a write in the first. It drops the sample, logs its range, and reads warn of the loss.

Writing the dropped samples to a file, for an operator to import after a restore, would destroy nothing. That was not built.

**Test.** `TestASalvageKeepsTheConfirmedWritesOfVersion4` is expected to fail.
