# A night stays fresh across a changed engine

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** `--if-changed` keeps a night that a later release would compute differently.

**Cause.** A manifest records no version of the engine.

**Fix.** None has been tried for what is open.

**Test.** No test yet.
