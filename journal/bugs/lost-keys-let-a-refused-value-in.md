# A salvage of lost keys saved a value that had been refused

**Class:** wrong answer. **State:** fixed.

**Found by** the model that tried to break the assumption that an override of damage only loses writes and edits.

**How it showed.** In tests of the salvage, with a log from before version 5 and a table of keys that no replica could read. In two ways, the seed showed a value whose client had been told of a conflict.

1. The refused write named its series by a key, as one does that races with the series' first write. With the table lost, the key seemed new, and nothing was in the value's way.
2. The seed dropped a saved sample, since its series' number was in doubt. The next write ended that doubt, and had the refused value for the same time.

**Cause.** Such a log holds writes, and not their outcomes. The salvage gave up those writes before it dropped *samples*, but not after it had dropped *keys*, which takes samples away just as well. The refusals that fd531f7c logged would have hidden both cases, but earlier releases logged none, and a deposed leader skipped some.

**Fix.** Once keys are lost, the seed applies only the keys of such a write, which keeps the numbering for later entries. Replacements, deletions and the writes of version 5 are applied as before.

**Cost.** An override of lost keys now also loses the unsealed writes from before version 5.

**Test.** `TestASalvageOfLostKeysSavesNoValueThatWasRefused`, with a mutant.
