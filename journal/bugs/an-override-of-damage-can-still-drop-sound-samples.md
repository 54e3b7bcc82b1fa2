# An override of damage can still drop or change sound samples

**Class:** loss. **State:** open where an entry of the log is lost. The refused values are fixed.

**Found by** the model that fixed the rest.

**How it showed.** By reading, after [the fix](an-override-of-damage-drops-sound-samples.md).

- Samples whose series stays in doubt are dropped: after a lost entry, or after lost keys with a log from before version 5. If a replacement follows, the log's new series go too.
- A late sample within a lost chunk is dropped if it was logged before version 5. It stays only if the chunk was evenly spaced, and the disk came straight from fd531f7c.
- On such a disk, a refused value can take a lost one's place if the chunk only seems even by its ends and its count, and the refusal has no record. That takes a leader that was deposed just then, or an entry that fd531f7c inherited.
- If the seed has to give up the rest of its log, as at a doubted `Drop`, a replacement goes with it, and the old value stays. So it does if a dropped item names an older series by its key.
- A mend that cbf88cf3 made is undone whole.

**Cause.** What the salvage would need is lost, or those releases did not record it.

**Fix.** The salvage [no longer guesses](../one-replica-salvages.md#the-salvage-stops-guessing) which writes from before version 5 were refused. It drops each one that falls within a lost chunk, and all that follow a loss of keys. That also ends [two more ways to a refused value](lost-keys-let-a-refused-value-in.md).

The losses stay. They follow an override of damage, which reads warn of until an operator acknowledges it.

**Test.** `TestASalvageSavesNoUnrecordedRefusalInALostChunk`. `TestAnOverrideOfDamageChangesOnlyWhatLostEntriesTouched` bounds the loss. `TestAnOverrideOfDamageShowsNoReplacedOrDeletedValue` and `TestAnOverrideOfDamageKeepsTheSamplesOfASoundEntry` are expected to fail.
