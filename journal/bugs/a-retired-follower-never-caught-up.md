# A retired follower never caught up as a learner

**Class:** hang. **State:** fixed before any release.

**Found by** a model that checked the promises on real processes.

**How it showed.** A machine returned just as a spare in the wrong rack took its seat, and so was given the seat again. It copied the whole store nine times, and got the seat only after 166 s, when the writes had stopped.

**Cause.** It had not restarted, and so still called its peers only every 10 s, like any follower. The leader forgets a learner after 6 s, and then keeps no log for it.

**Fix.** A replica without a seat calls its peers by the same rule as one that recovers. Asking for a greeting at every step was tried first: each reply counted as progress, and an idle minute took 77,000 calls. A greeting every 2 s did not always suffice.

**Test.** `TestARetiredFollowerGetsItsSeatBackUnderWrites` in `internal/storage/replica`.
