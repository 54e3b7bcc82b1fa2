# A mend from a peer that was ahead, and then an override, brings a replaced value back

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the store independently.

**How it showed.** A has sealed the replacement of 1 by 2, and has no room to rewrite the day with the 1. It falls behind, and its peers delete the series. The segment with the 2 is damaged, and mended. Then the peers' disks are lost, and an operator goes on from A. A `complete` export shows 1 for all 50 series.

**Cause.** Until the purge, only the replacement's own sample hides the old one. The peer had deleted it, so the new segment lacked it. That counted on the deletion's entry, and the override put an empty one in its place.

**Fix.** Such a mend is now [provisional](../provisional-mends.md), and a store that goes on alone undoes it.

Another fix was tried first, and undone. A mend that was not exact, of a segment that still overrode another, took only a peer at this store's last durable edit. If there was none, it purged the older segment first. That ended the case above, but a tester found two worse ones, which needed no override:

- A store that had no room for the purge, and was stuck at a write that had to read the damage, was never mended. The mend waited for the edit, the edit for that write, and the write for the mend. A deletion that would have made room lay behind them too.
- Between replicas, the answer to a request for one edit does not say how far the peer is. So the store did not note that it had been mended from ahead, and a second mend, from a peer that was behind, dropped 50 of 150 confirmed samples on that replica. The store's tests had missed it, since their peer always says how far it is.

**Test.** `TestAMendUncoversNoReplacedValueForADeletionThatIsGivenUp` in `internal/storage/store`. `TestAMendOfReplacementsNeedsNoRoomForAPurge` rules out the fix that was tried.
