# Three regressions in choosing spares

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** cbf88cf3 has none of these.

- A shard cannot dial two spares. They took turns as its heir six times in 120 s, beside three sound ones.
- In an upgrade, a new spare has a full disk, and the scheduler is old. The shard was still a pair after 75 s.
- A dead spare stalls a growth. A drain is then refused, though two spares are idle.

**Cause.** In `internal/storage/heal`: `Appointments` prefers a former heir, whenever it failed. A full spare used to exit, and now says so in a way that only a new scheduler reads. `starvesGrowth` does not ask whether the growth was starved before.

**Fix.** None was tried.

**Test.** No test yet.
