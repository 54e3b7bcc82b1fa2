# Three regressions in choosing spares

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** cbf88cf3 has none of these.

- A shard cannot dial two spares. They took turns as its heir six times in 120 s, beside three sound ones.
- In an upgrade, a new spare has a full disk, and the scheduler is old. The shard was still a pair after 75 s.
- A dead spare stalls a growth. A drain is then refused, though two spares are idle.

**Cause.** In `internal/storage/heal`: `Appointments` preferred a former heir, whenever it had failed, and `Plan` a former learner. A full spare used to exit, and then showed only in a way that a new scheduler reads. A drain did not ask whether the growth was starved before.

**Fix.** Spares that have failed come after all others. A spare without room for its notes says that it can fill no seat, which both releases read. A drain is refused for a growth only if it is what starves that.

**Test.** `TestEachSpareIsTriedAsAnHeirBeforeOneIsTriedAgain`, `TestAFormerLearnerThatHasFailedComesAfterASoundOne`, `TestASpareWithoutRoomForANoteSaysThatItCanFillNoSeat` and `TestAGrowthThatLacksASpareAlreadyStopsNoDrain`. The tester's cases were not run again on real processes, nor beside cbf88cf3.

**Cost.** A full spare tries to write its notes once a second. A growth that is starved already may lose one more spare to each drain.
