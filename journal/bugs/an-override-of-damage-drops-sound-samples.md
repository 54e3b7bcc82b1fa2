# An override of damage dropped sound samples

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** In three ways, each after `sluice override`.

1. The table of keys was destroyed on all three replicas. Of 99 new series that were whole in all logs, none was left. The shard also stayed down for two more minutes.
2. A replica had mended one chunk from a peer that was ahead, and was then the only one left. It lost the whole segment of 100 chunks.
3. fd531f7c had confirmed 99 late samples within a chunk that was then damaged everywhere. They went with it.

**Cause.** Each time the seed lacked a fact, and gave up all that it might concern: which numbers its leader had given to new series, which parts of a segment a peer had supplied, and which samples had been refused.
The two minutes passed because the peers waited for a mend of the entry in their way, though they had to copy the seed in any case.

**Fix.**

1. The seed [goes on with its log](../one-replica-salvages.md#when-keys-are-lost) after it has given up keys, and also past an entry that the log has lost. A peer whose mend fails copies a seed that has finished.
2. A mend [notes its patches](../provisional-mends.md), and only those are undone. Keeping the damaged file instead would have meant keeping every tombstone for it.
3. fd531f7c logged its refusals, and the seed reads them again. Older releases did not, so that takes a note that fd531f7c itself left the log at version 4.

The third seemed beyond help at first, since nobody knows the times in a lost chunk. The fact was in a kind of entry that the store had come to skip.

**Test.** `TestASalvageOfLostKeysKeepsTheNewSeriesOfItsLog`, `TestALostKeyThatSeemsNewPutsNoSampleInAnotherSeries`, `TestAnOverrideOfLostKeysKeepsTheLogsNewSeriesAndIsCopiedAtOnce`, `TestASalvageThatUndoesAMendKeepsTheSoundChunks`, `TestRandomUndoneMendsShowNoWrongValue`, and `TestASalvageKeepsTheLateWritesOfVersion4ThatWereNotRefused`.

**Cost.** The seed reads the rest of its log twice, and needs room to rewrite a mended segment. The manifest has five new optional fields.

fd531f7c's record has a gap: a leader that lost its lead between a write and the record still reported the conflict. The first version trusted the record alone, and the simulation showed such a value.
So the seed keeps only what falls between the times of an evenly spaced chunk.

An independent tester (a model) then got two wrong values out of this fix, where cbf88cf3 had only lost samples.

- **98 of 100 values that a9136c6 had refused were saved.** The note said where an older log ended, and a missing one meant that all refusals were logged. But a replica may get more such entries from its peers, and cbf88cf3 writes no note. Now a missing note means unknown, and so does an uneven chunk or a lost page. Only fd531f7c sets `Marked` in the log's state beside version 4, which is how a replica knows. See `TestASalvageSavesNoUnrecordedRefusalInAnUnevenChunk` and `TestTheMarkOfAnOldReleaseEndsWithTheFirstSave`.
- **50 of 50 corrected samples showed their old value.** The seed kept the items with keys, and dropped their replacements, whose numbers it doubted. Now it drops both. It also doubts less, since a roster shows version 5 as well as an `Accepted` does. See `TestADoubtedReplacementLeavesNoReplacedValue` and `TestAReplacementAfterALostEntryLeavesNoReplacedValue`.

The third fix, with its note and its tests, has since been [taken back](../one-replica-salvages.md#the-salvage-stops-guessing), because it still guessed.

Where a fact is still missing, the seed drops samples and logs that: those of a doubted number, those that may have been refused without a record, and a segment that cbf88cf3 had mended.
