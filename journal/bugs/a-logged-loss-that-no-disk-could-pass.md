# After an override of damage, all three replicas waited to copy each other

**Class:** hang. **State:** fixed.

**Found by** a model that tested the store independently.

**How it showed.** B had a damaged file and a full disk, and took an override although its peers were sound. It later logged a loss. After a power cut all three replicas wanted a store that had applied that entry, and none had one. No override ended it.
The shard's simulation then showed two more forms. The only replica that took an override lost its disk: the same hang. Or it was a follower, so nothing was logged, and its empty successor replayed the lost samples and refused the writes in their place.

**Cause.** [A store passes a logged loss](a-refill-undid-an-override-of-damage.md) if it is marked as having taken part. Only the replicas that took the override were marked, at that moment, and a mark that could not be written was passed over.

**Fix.** The mark is made when a sample is about to be dropped, and on all three stores: the mend's last request to each peer carries it, and fails if it cannot be written. So whoever leads logs the loss at once, and any two disks can go on.
An override is [taken only for samples that are lost everywhere](an-override-of-damage-passed-over-a-replica-that-was-behind.md).

We first meant to mark a replica whenever it tells a peer that it cannot read something. But an old copy of that disk would keep the mark, and could hold samples that are given up later.
That mark has since gone: [one replica salvages](../one-replica-salvages.md), and the others copy it.

**Test.** `TestALossOutlastsAnyOneDisk` in `internal/storage/replica`.
