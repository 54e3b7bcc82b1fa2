# An override that adopted a store with damage stopped the shard for good

**Class:** hang. **State:** fixed.

**Found by** a model that tested the replicas independently.

**How it showed.** C returned with two damaged files, and mended the first from a peer that was ahead of its log. A and B lost their disks before it had mended the second, which a repeated write in its log had to read.
After an override, A and B fetched the log for ever, and C had "damage that it cannot mend yet". Writes and exports failed, and further overrides were not taken.

**Cause.** A circle. A replica that adopts a mended store hands out no entries until it has applied its log. It could not, because of the damage. And damage was given up only once both peers had caught up, and had said that they could not read the samples either.

**Fix.** Until the store has applied that log, no peer can get any further, so a peer that is behind has given its last answer. The mend takes an exact copy from any disk that takes part, and trusts one that is known to be of this history as it does any peer.
A second override gives up the rest, less what such a disk has at the same edit. A peer that takes part and does not answer still prevents it. The disk that the first override gave up is not asked, and moves to `overridden` if it returns.

This loss is not marked or logged. The peers' copies would lack the mark, so the entry would make them copy the store a second time. The adoption's era already tells backups and exports of a loss.

**What was ruled out.** A salvage from this store alone is shorter, but drops samples that an old disk of a peer still has.
Lost keys that cannot be rebuilt still cannot be given up, here as elsewhere. And the blocked write is applied over the hole, so it can save a value that had been refused, as after any override of damage that follows a crash.

**Test.** `TestASecondOverrideGivesUpTheDamageInTheWayOfAnAdoption` and `TestAnAdoptionTakesWhatAnOldDiskStillHas` in `internal/storage/replica`.
