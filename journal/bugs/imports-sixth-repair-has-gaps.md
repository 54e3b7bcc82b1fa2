# Import's sixth repair has gaps both ways

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Files of plain `time,kw` under titles like `Mill Substation`, `11kV Feeder X` or `Scenario: X` overwrote each other, and some merged in one run. So did stacked blocks under `Meter readings for feeder 12` and `13`. The same 240 sequences of files showed [doubled corrections](a-second-settlement-counted-twice.md), [parts at the wrong time](a-lone-period-missed-its-saved-day.md) and [refusals](a-file-for-each-generator-was-refused.md).

**Cause.** A title counted only where a known word for a thing was followed by something like a name. So each word that the lists lacked was a silent merge.

**Fix.** The burden is reversed (`wording.go`). Every word of a title is a name unless it is a period, a known word for what is measured, or is in a column's name or a label. A gap in a list now costs a question.

- In one run, tables that share a series must have the same title, but for periods, totals and case.
- Across runs, a table that does not say whose it is asks if its series has other samples. One that seems to say so asks before `--replace` overwrites any. A label for a meter settles it.
- A skipped row stops the import if it has the title's kind of thing with another name.

Asking under every title was the first plan. It would stop each daily job whose files carry their vendor's name. Without it, [one form of merging stays open](meters-in-titles-merge-across-runs.md).

**Test.** `TestATitleNeedsNoKnownWordToKeepItsTableApart` in `internal/dev/e2e/planners`; `TestTitlesInOneRunMayDifferOnlyInTheirPeriods` and `TestStackedBlocksUnderLongTitlesDoNotMerge` in `internal/transfer/upload`.

**Cost.** A job with `time,kw` under `Acme Energy` needs `--drop-label title` from its second file on, as does a correction under such a title without a meter. A folder whose titles differ in any other word, as `until six` and `until seven`, needs a flag too. Of 170 variants of three tables, as people save them, none has another outcome in a dry run.
