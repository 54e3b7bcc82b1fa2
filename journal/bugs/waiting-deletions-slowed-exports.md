# Waiting deletions made an export take up to 62 times as long

**Class:** promise. **State:** fixed.

**Found by** a model that tested the store and the replicas independently.

**How it showed.** Among a million short series, 250 deletions waited for their purges. If each listed 200 meters, an export of a day took 12 and 62 times as long; with prefixes, 21 times; with single meters, 1.1. Purges use the same reader, so the deletions waited longer too.

**Cause.** Each reader built its own index of the deletions, so that had to be small: 16,384 whole values, and no patterns. Every other deletion was tried on every series.

**Fix.** A store's readers [share one index](../what-a-scan-passes-over.md), which also has beginnings and parts of values. Beside 250 deletions, a scan takes 1.1 to 1.3 times as long. With all that are admitted it is up to 1.55, which misses the aim of 1.2.
A selector that spells out no text is still tried on every series.

**Test.** `TestListsAndPatternsAreTriedOnlyOnTheSeriesThatTheyMayMatch` in `internal/storage/store`.
