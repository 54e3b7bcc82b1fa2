# A mend from a peer that was ahead, and then an override, brought a replaced value back

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the store independently.

**How it showed.** A has sealed the replacement of 1 by 2, and has no room to rewrite the day with the 1. It falls behind, and its peers delete the series. The segment with the 2 is damaged, and mended. Then the peers' disks are lost, and an operator goes on from A. A `complete` export shows 1 for all 50 series.

**Cause.** Until the purge, only the replacement's own sample hides the old one. The peer had deleted it, so the new segment lacked it. That counted on the deletion's entry, and the override put an empty one in its place.

**Fix.** It concerns a segment that still overrides another, if its mend is not exact and the peer was beyond this store's durable index. That attempt is dropped. The next takes only a peer whose last edit is this store's last durable one. If there is none, the mend first purges the overridden segments, as it does in a shard that gives up samples.
Purging before every mend would be simpler, but a store that has not purged usually lacks the room.

The cost: such a mend writes its segment twice. Without room for the purge, it waits until the store has sealed the peer's last edit. In the first case it ended after about 10 s and not at once, with no room freed. If edits never pause, or the damage keeps the store from applying them, it waits for room.

**Test.** `TestAMendUncoversNoReplacedValueForADeletionThatIsGivenUp` and `TestAMendOfReplacementsNeedsRoomForAPurgeOnlyWhileAnEditIsNotDurable` in `internal/storage/store`.
