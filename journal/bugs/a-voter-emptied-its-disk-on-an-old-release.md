# A voter emptied its disk on an old release

**Class:** promise. **State:** fixed before any release.

**Found by** the simulation of healing, seeds 2005670 and 2006312.

**How it showed.** A spare emptied its disk just after it had become a voter. Its shard had two copies until it was refilled.

**Cause.** Its copy had been cancelled, and it was asking the voters one after another for its release. A partition held up one answer, and meanwhile it was chosen again and added.

**Fix.** After the last answer, a node stays if the layout or a new roster gives it the seat.

**Test.** `TestACancelledLearnerThatIsAddedAfterAllKeepsItsDisk` in `internal/storage/replica`.
