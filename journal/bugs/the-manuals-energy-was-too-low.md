# The manual's query for energy gave 0.75 kWh for an hour of 1 kW

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tried files as people save them.

**How it showed.** A steady 1 kW was read every 15 minutes, and `integral(kw[1h]) / 3600` gave 0.75. A day's mean times `step() / 3600` gave 24 kWh for a day of 25 hours.

**Cause.** `integral` covers only the time between a range's first and last sample, as in Prometheus. `step()` as a number is 24 hours, also when the clocks change.

**Fix.** Only [the manual](../../docs/promql.md#functions-for-planners) changed. It says what each leaves out, and gives a query whose hours add up to the day.

**Test.** None fails on the old code. `TestTheManualsEnergyAddsUpFromHoursToDays` in `internal/dev/e2e/planners` runs the new query.
