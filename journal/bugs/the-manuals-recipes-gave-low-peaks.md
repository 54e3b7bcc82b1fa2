# The planners' SQL gave peaks that were too low on the nightly job's files

**Class:** wrong answer. **State:** fixed.

**Found by** a model that followed the manual as an operator and a planner.

**How it showed.** The files had no column `feeder`. With `labels->>'feeder'` in its place, the peaks were 5 to 42% low.

**Cause.** The SQL adds meters up by timestamp, and was written for an export with `--step`. The nightly job writes raw samples, and each meter reports at its own moments.

**Fix.** The manual has [one recipe from the nights to an answer](../../docs/nightly.md#from-the-nights-to-an-answer), with a job that lines the meters up at each minute.

**Test.** `TestTheNightlyJobLeadsToKnownPeaksAndEnergies` in `internal/dev/e2e/planners` runs that recipe.
