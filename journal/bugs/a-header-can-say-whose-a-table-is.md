# A header can say whose a table is, and import leaves that out

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Two tables become one series with exit status 0, and with `--replace` one overwrites the other, if they differ only in one of these:

- In two runs, the name of readings whose series lack it: `kWh_1` and `kvarh_1` with `--period`, or `kw` and `kvar` under one `--label __name__`.
- The name of the time's column, as in `North,kw`.
- The name of an empty column, as in `time,kw,,Meter: 4711`.
- A row that passes for units under `--skip-untimed`, such as the phase `A` or `C`.

**Cause.** The cluster does not know from which header a series came. Each of these texts is also common without such a meaning: `Zeit,kw`, an unused column, amperes.

**Fix.** None yet. Treating them as [titles](../../docs/importing.md#titles) would stop the second file of every such ordinary feed. Saving the names as labels would change the series of commands that work. Only [a mapping kept in the cluster](../import-by-a-stated-mapping.md#the-options) could tell a feed's next file from another feed's.

**Test.** `TestNothingInAHeaderThatTellsRunsApartIsLeftOut` in `internal/dev/e2e/planners` is expected to fail.
