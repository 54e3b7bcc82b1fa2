# A frozen replica did not say that it was blocked

**Class:** hang. **State:** fixed.

**Found by** an independent reader of the tests (a model).

**How it showed.** In a simulation. A replica was frozen for an override, and the map lost its quorum before the replica had heard the outcome. A minute later its status was still only "frozen for a reseed", and it did not count as blocked. A second override ended the wait.

**Cause.** Only the map can end a freeze. But the status looked at the map's failure only for a replica that was recovering without one.

**Fix.** A frozen replica whose last request to the map has failed is blocked. Its status gives that failure, and names `sluice override`.

**Test.** `TestAnOverridesOnlyFullCopyIsNotLostInSilence` in `internal/storage/replica`.
