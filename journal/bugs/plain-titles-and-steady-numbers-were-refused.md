# Plain titles and steady numbers were refused

**Class:** outage. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** After [unknown words in titles began to count](imports-sixth-repair-has-gaps.md), import stopped at `time,pf,kw` with a steady `1.0`, at the second day under `Active power`, and at a folder of `time,feeder,kw` whose titles differed in `20270104`, `Mon`, `AM` or a `Report ID`. No release did.

**Cause.** Each has the shape of a name or an id.

**Fix.** The question about steady numbers is undone, which [reopens the rarer case](some-columns-get-a-wrong-role-unasked.md) of a device `7.0`. Words like "active" count only where `--replace` would overwrite. Such dates and numbers are not compared if the table says whose it is. A correction under a vendor's name is [a separate, open bug](import-stops-at-some-sound-tables.md); its first printed command now corrects the saved series.

**Test.** `TestSoundTablesNeedNoFlag` and `TestReportsOfANamedFeederMayDifferInTheirStamps` in `internal/transfer/upload`, and `TestADailyFileUnderAPlainTitleNeedsNoFlag` in `internal/dev/e2e/planners`.

**Cost.** Three more short lists of words.
