# A new operator made an older leaf panic

**Class:** promise. **State:** fixed.

**Found by** a model that tested PromQL independently.

**How it showed.** During an upgrade from the second release, `sum(grid_voltage_volts * max_of(1, 2))` got a 500 from the old leaf, and no spare was tried.

**Cause.** Leaves refuse a plan with an unknown field, but `min_of` and `max_of` travelled as new values of an old field. The leaf called a nil function.
An unknown aggregation would have given no points and no error.

**Fix.** The two travel with a field of their own, so every earlier release refuses them and a spare answers. That includes the third, which has the functions.
From now on a leaf also refuses any operator, function or aggregation that it does not know.

**Test.** `TestMinOfAndMaxOfTravelInAFieldOfTheirOwn` and `TestALeafRefusesWhatALaterReleaseHasAdded` in `internal/promql`.
