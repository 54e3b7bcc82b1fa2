# A mend refused the last good copy, because it had missed a deletion

**Class:** loss. **State:** fixed.

**Found by** a model that read the journal for admitted limits and reproduced them with real processes.

**How it showed.** C was down. One sample of a chunk of 1,000 was deleted and purged, and the log was trimmed. Then one bit of that chunk flipped on A and on B.
C returned with its sound copy, but for all of 60 s the export failed, and A and B said that C "is at another place in the log". The only ways out gave up the 999 samples.

**Cause.** What a peer that is behind supplies is taken only if the new segment has the old count and sum. C's copy had one sample too many, and the tombstone that explained it had been dropped with the purge.

**Fix.** The manifest keeps a purged deletion until both peers have its entry. A mend takes the deletions that a peer has missed out of what it supplies, and the count and sum remain the proof.
Only those after the peer's own place in the log are taken out, since a sample may have been written again after an earlier one. The peer's copy is also tried as it is.

| Option | Verdict |
|---|---|
| Search for a run of samples whose removal gives the sum | It needs no state, but explains only one deletion in a chunk, and no lost page. |
| Keep all deletions for good | Their selectors may name the very customer who was to be erased. |
| **Keep each until both peers have it** | Chosen. With all three running, it leaves the manifest within two ticks, four minutes. |

It costs one more write of the manifest after deletions. While a replica is away, the manifest holds up to 4,096 of them, within an eighth of the store's memory and the disk's spare room.
Beyond that, and for deletions that an earlier release purged, the mend fails as before. A missed replacement in the lost chunk still needs an override, since no replica has the new value.

**Test.** `TestTheLastGoodCopyMendsTheOthersThoughItHasMissedADeletion` in `internal/storage/replica`; `TestAPeerThatHasMissedDeletionsMendsTheSamplesAroundThem` and `TestASpentDeletionLeavesTheDiskOnceBothPeersHaveIt` in `internal/storage/store`.
