# The planners' recipes lost energy, and counted moved meters twice

**Class:** wrong answer. **State:** fixed, but for a silence that begins before all that a query reads.

**Found by** an independent tester (a model), who followed the manual on real processes.

**How it showed.** The recipe for registers gave 0 for each day of a meter that is read daily. A meter that was silent overnight lost 110 of its month's 7,200. Nothing warned. The recipes for feeders' peaks counted a moved meter on both feeders, unless the reader found a later section.

**Cause.** Without a sample in the look-back before it, an `anchored` range starts at its own first sample, as in Prometheus. The recipe looked back two hours, and the check of the look-back covered only plain selectors.

**Fix.** The recipe looks back 35 days, which covers monthly readings. So that this costs little, a step hands Prometheus's function only the last sample before its range. A silence that keeps an `anchored` or `smoothed` range from its sample gives a warning, whatever the query. The main recipes now use the query that counts a meter once. That has a price: 47 s for 4 on 150,000 generated series, on a busy machine. A second tester showed that it drops meters which are numbered within their feeder, so the page states that condition.

A series whose first sample lies within a range looks like a new meter, so a silence that begins before the look-back of the first step goes unnoticed. Finding it would take a read without a bound.

**Test.** `TestThePlannersRecipeLosesNoEnergyInASilence` and `TestThePlannersPageCountsAMeterOnceWhenItChangesFeeder` in `internal/dev/e2e/planners`.
