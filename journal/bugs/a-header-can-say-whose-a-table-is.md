# A header could say whose a table is, and import left that out

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Two tables become one series with exit status 0, and with `--replace` one overwrites the other, if they differ only in one of these:

- In two runs, the name of readings whose series lack it: `kWh_1` and `kvarh_1` with `--period`, or `kw` and `kvar` under one `--label __name__`.
- The name of the time's column, as in `North,kw`.
- The name of an empty column, as in `time,kw,,Meter: 4711`.
- A row that passes for units under `--skip-untimed`, such as the phase `A` or `C`.

**Cause.** The cluster does not know from which header a series came. Each of these texts is also common without such a meaning: `Zeit,kw`, an unused column, amperes.

**Fix.** Import [accounts for all the text of a header](../what-a-header-leaves-out.md). Text that is neither saved, stated nor a plain word counts as a title, so its table joins no saved series unasked. A lone column under `--label __name__` is believed for new samples, and must be named before it overwrites any.

**Test.** `TestNothingInAHeaderThatTellsRunsApartIsLeftOut` and `TestARenamedColumnOverwritesNothingUnstated` in `internal/dev/e2e/planners`. `TestAnOrdinaryFeedsNextFileNeedsNoFlag` guards the price.
