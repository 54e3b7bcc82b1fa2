# A mend from a peer that is ahead is provisional

## The problem

A segment is [mended from any peer](mending-from-any-peer.md) that has applied what went into it. That peer may be further, so the new segment may show parts of later entries: a replacement's value, or the absence of a deleted sample. The store converges as it applies those entries.

If both peers are then lost for good, and this replica's log ends earlier, it never gets them. Empty entries took their place, and two wrong answers followed:

- [The future value stayed beside the present one](bugs/a-merge-after-an-override-can-change-a-value-that-a-mend-did-not-see.md), and each merge chose anew.
- [A replacement was missing](bugs/an-override-uncovered-a-replaced-value-after-a-mend.md), because the peer had deleted it, and the value that it had replaced came back.

Both were fixed case by case before, by comparing what a peer supplies with what the other files show. Each such rule missed a place where the present value can be: a memtable, a damaged segment, behind a deletion that is not durable.

## The options

| Option | Outcome |
|---|---|
| Take only a peer at this store's durable edit | Built, and undone. A store that was stuck at the damage was never mended. |
| Give up the new segment | Tried on stores. It still uncovers the replaced value, since the new segment may lack the replacement's times, or not exist at all. |
| Keep the damaged segment's record, and hold every merge and purge that touches the result | Right, but by reading it deadlocks a full disk: the hold ends with a seal, the seal needs room, and room comes only from purging the day that is held. |
| Keep the damaged file's bytes too | It would lose a page where the chosen way loses the segment. Not built: every tombstone and override would have to be kept for a file that no reader sees, and a full disk or a mend by fronts has no bytes to keep. |
| Keep the record, hold only merges, and let purges pass the mark on | The first choice. Undoing a mend [lost the whole segment](bugs/an-override-of-damage-drops-sound-samples.md). |
| **The same, and note which series and times the peers have supplied** | Chosen. The new segment has all that the damaged one could read, so no bytes need be kept. |

## How it works

An inexact mend marks its segments with the last entry that they may show, and puts the damaged segment's record in the manifest. No merge takes a marked segment, since undoing the mend would then take sound samples with it. A purge rewrites one segment, so it may go on, and its output keeps the mark.
Both end when the store is durable through that entry. A store that has applied it seals at its next tick, within two minutes.

`UndoMendsAhead` rewrites the segments whose mark is beyond the log's end, without those *patches*. Each patch becomes a segment of which nothing can be read. From there the ordinary [salvage](giving-up-damaged-samples.md) applies: it takes what the peers still have, and drops whatever a lost sample may have replaced.

Purges of older segments are not held either, though they go by the peer's samples. Instead, undoing a mend of replacements makes every segment in their days count as not purged. So the salvage may drop more than was damaged: in the replacements' days and times, all samples of the series in the segment's range of numbers.

## What it costs

Nothing while a peer survives, but for a merge that waits two minutes. In the disaster, the patches are lost, unless a peer that is not ahead supplies them, and the disk needs room to rewrite the segment.
A mend notes 64 ranges of time, each with a set of series. The last range grows to cover any further ones, and so may cost sound chunks of the series that had damage. A mend that cbf88cf3 made has no patches, and its whole segment is lost.

A full disk still purges a day's old values before it purges their replacements for a deletion that is not durable. A replica may lose its log and then be the only one left, so such a deletion can still be given up. Treating those purges as provisional too would end that wait, but lose the day where today nothing is lost.

## Keys

A store that goes on alone can also give up [keys that nobody has](bugs/keys-that-are-lost-everywhere-cannot-be-given-up.md), since the others copy it. The rest of its log is a trap. A write may carry the key of a lost series, because its leader had not yet applied the write before. That series would get a new number here, and every later series another number than the leader gave it, so later entries would put samples into the wrong series.
So a loss of keys ends the generation that commands name, in the same commit as the table's rewrite. Only the seed goes on with the writes that are left in its log, [where it can be sure of their series](one-replica-salvages.md#when-keys-are-lost).
