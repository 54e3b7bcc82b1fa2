# A join is told to retry for ever

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** An idle cluster had leaves of 64 MiB, and 1,600 meters on 800 feeders. A join of each meter with its feeder's sum got 429 at every try for about 700 to 1,000 steps. Shorter and longer ranges were answered, and release 94bc2de8 answers all.

**Cause.** The root does the join itself only if a leaf says that the table can never fit. The leaf compares the decoded table alone with its limit. But the same query already holds its selectors' floors, its request and two more copies of the table there, so the refusal looks like a passing one.

**Fix.** None yet.

**Test.** None yet.
