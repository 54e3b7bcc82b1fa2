# A root that computed without output could not be cancelled

**Class:** promise. **State:** fixed.

**Found by** two models that tested the query tree and PromQL independently.

**How it showed.** `quantile by (feeder) (0.9, grid_voltage_volts) > 400`, over 2 million series and a day, went on for 5 to 23 s on every tier after its client had left.
`topk(5000, ...)` of 300,000 series went on for 69 s. `absent(nosuch) > 1` over all time never ended. `sluice cancel` and `timeout` did no better. The promise is one second.

**Cause.** A run looked at its context when it waited for input, when it needed a new frame for output, and in `Env.Working`, which few operators called.
A root that is slower than its leaves never waits, and a filter or a ranking leaves it nothing to send.

**Fix.** An `Env` counts work in samples, and calls `Working` for every 16,384. Every record that is read counts, in `Env.drain`, so no operator can consume without a check.
So does all that makes columns from nothing or from what it holds: `absent`, `count_values`, joins, a ranking's winners, a table's cells, a histogram's steps, and each pointwise operation.
Sorts count their comparisons, in `sortWorking`, which replaces a quicksort that only tables had. Closing the inputs at once on cancellation was not needed, since the run now returns within milliseconds.

One call of a function that walks its range once, such as `deriv`, is still not interrupted. Memory bounds it, to 9 million samples on a server of 2 GiB.

**Test.** `TestTheRootNoticesACancellationInEveryOperation` and `TestWorkOnWhatIsHeldIsReported` in `internal/promql`. They count records and reports, and read no clock.
