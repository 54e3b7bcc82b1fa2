# Gaps in the guards of histories

**Class:** wrong answer. **State:** open.

**Found by** independent testers and the developers (all models).

**How it showed.** These come from reading the code, or from single runs. None has been forced.

- A query server stops checking for what it has confirmed after any later override, without asking whether that override gave its history up. It cannot check replicas of cbf88cf3. Other servers, which have confirmed nothing, go on answering.
- After an override beside a partition, each side answers alone until the two meet and halt.
- Zeros over the whole end of a log look like an older disk, and not like damage.
- A replica whose disk was emptied said ready for a moment. The tester's case passed in two later runs, but it is a race, and nothing was changed for it.
- An export that is stopped while it asks for the lineage still publishes, with that unknown. That once locked its night out of the table. The tester's case passed in one later run.

**Cause.** See each.

**Fix.** None yet.

**Test.** None yet.
